#include "bench/run/generator.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <span>
#include <string>
#include <thread>

#include "bench/run/plain_caller.h"

namespace gimbal::bench {
namespace {

using client::Outcome;
using client::Reactor;

constexpr Duration kHousekeepingInterval = 2ms;
// A generator that has fallen behind must still read replies, or it would only fall further.
constexpr Duration kSendingPerTurnMax = 100us;
// Groups that are later than this share their packets, as they would in a busy client. Otherwise
// the generator would be overloaded at a lower rate than it reaches in a closed loop.
constexpr Duration kLagBeforeSharing = 500us;
// A second of a thread's top rate. Beyond it, requests fail without being sent.
constexpr size_t kUnfinishedPerThreadMax = 1'000'000;
constexpr size_t kExamplesPerPostMax = 2;
// A turn of the loop that takes longer is a stall of the generator's own.
constexpr Duration kUsualTurnMax = 1ms;
constexpr std::string_view kNoRoom = "too many requests were unfinished";

bool Served(const client::Result& result) {
  return result.outcome == Outcome::kOk || result.outcome == Outcome::kNotFound;
}

AnswerChecker::WriteEnd EndOf(const client::Result& result) {
  using enum AnswerChecker::WriteEnd;
  if (result.outcome == Outcome::kUncertain || result.may_repeat) return kMayYetApply;
  return Served(result) ? kApplied : kNotApplied;
}

// Between auctions, writes come in batches, often enough to be their share of the keys.
double LoneWriteChance(const Workload& workload) {
  if (workload.auction_keys == 0) return 0;
  const double writes = workload.write_share * static_cast<double>(workload.auction_keys) /
                        static_cast<double>(workload.batch);
  return writes / (writes + 1 - workload.write_share);
}

// For one thread, on average; 0 in a closed loop.
double GroupGapSeconds(const Plan& plan, double rate) {
  if (rate <= 0) return 0;
  const Workload& workload = plan.workload;
  const auto batch = static_cast<double>(workload.batch);
  const double keys_per_group =
      workload.auction_keys > 0
          ? std::lerp(static_cast<double>(workload.auction_keys), batch, LoneWriteChance(workload))
          : batch;
  return keys_per_group * static_cast<double>(plan.threads) / rate;
}

// Adds to `reported` what `actual` has gained on it, as far as a sample can hold that.
uint16_t CatchUp(uint64_t& reported, uint64_t actual) {
  const auto step = static_cast<uint16_t>(std::min<uint64_t>(actual - reported, UINT16_MAX));
  reported += step;
  return step;
}

}  // namespace

Generator::Generator(const Plan& plan, size_t thread, AnswerChecker& checker)
    : plan_(plan),
      checker_(checker),
      concurrency_(plan.ShareOf(plan.concurrency, thread)),
      lone_write_chance_(LoneWriteChance(plan.workload)),
      random_(Random::Mix(Random::Mix(plan.seed) + thread)),
      picker_(plan.workload) {
  for (const SlotRange range : plan.moving) {
    for (const Slot slot : range.Each()) moving_.set(slot);
  }

  const size_t connections = plan.ShareOf(plan.connections, thread);
  const size_t maps = plan.ShareOf(plan.maps, thread);
  const size_t callers = plan.plain ? std::max(maps, connections) : maps;
  client::Options options = plan.client;
  options.requests_max = kUnfinishedPerThreadMax / callers;
  for (size_t i = 0; i < callers; ++i) {
    options.connections = (connections + i) / callers;
    // The seed keeps the generators of several machines from all beginning at the same gateways.
    const size_t first_gateway = plan.seed % kSlotCount + i * plan.threads + thread;
    senders_.push_back(
        {plan.plain ? std::make_unique<PlainCaller>(reactor_, options, *plan.plain, first_gateway)
                    : MakeClusterCaller(reactor_, options)});
  }
}

absl::Status Generator::Connect() {
  const Instant deadline = Reactor::Now() + plan_.client.timeout;
  for (const Sender& sender : senders_) {
    while (const std::optional<std::string> why = sender.caller->WhyUnready()) {
      if (Reactor::Now() > deadline) return absl::UnavailableError(*why);
      reactor_.Poll(1ms);
    }
  }
  return absl::OkStatus();
}

void Generator::Run(Instant start, const std::atomic<double>& rate, const std::stop_token& stop) {
  const bool spin = !plan_.cpus.empty();
  awake_at_ = next_due_ = Reactor::Now();
  Instant next_housekeeping = next_due_;
  while (!stop.stop_requested() || groups_.in_use() > 0) {
    const Instant now = Reactor::Now();
    stalled_ = StalledUntil(now);
    awake_at_ = now;
    if (now >= next_housekeeping) {
      next_housekeeping = now + kHousekeepingInterval;
      picker_.SetTime(Seconds(now - start));
      group_gap_seconds_ = GroupGapSeconds(plan_, rate);
      mailbox_.TryPost();
    }
    const size_t samples = mailbox_.filling().samples.size();
    const size_t unfinished = accesses_.in_use();
    const Duration idle = stop.stop_requested() ? kHousekeepingInterval : SendWhatIsDue(now);
    const Duration sleep = spin ? 0ns : std::clamp(idle, Duration{}, kHousekeepingInterval);
    awake_at_ += sleep;
    reactor_.Poll(sleep);
    const bool worked =
        mailbox_.filling().samples.size() > samples || accesses_.in_use() > unfinished;
    if (spin && worked) busy_ += Reactor::Now() - now;
  }
  while (!mailbox_.TryPost()) std::this_thread::sleep_for(kHousekeepingInterval);
}

// Returns how long it is until more will be due.
Duration Generator::SendWhatIsDue(Instant now) {
  if (plan_.rate == 0) {
    for (size_t i = groups_.in_use(); i < concurrency_; ++i)
      SendGroup(StartBatch(), Reactor::Now());
    return kHousekeepingInterval;
  }
  Sender* sender = nullptr;
  for (const Instant limit = now + kSendingPerTurnMax; next_due_ <= now && now < limit;) {
    if (sender == nullptr) sender = &StartBatch();
    SendGroup(*sender, next_due_);
    if (now - next_due_ < kLagBeforeSharing) {
      reactor_.Flush();
      sender = nullptr;
    }
    now = Reactor::Now();
    mailbox_.filling().samples.push_back(
        {.due = next_due_, .latency = now - next_due_, .series = kSendLag});
    next_due_ += FromSeconds(-std::log(1 - random_.Fraction()) * group_gap_seconds_);
  }
  return next_due_ - now;
}

Generator::Sender& Generator::StartBatch() {
  Sender& sender = senders_[random_.Below(senders_.size())];
  sender.caller->StartBatch();
  return sender;
}

void Generator::SendGroup(Sender& sender, Instant due) {
  const Workload& workload = plan_.workload;
  const bool auctions = workload.auction_keys > 0;
  const bool is_auction = auctions && !random_.Chance(lone_write_chance_);
  const size_t size = is_auction ? workload.auction_keys : workload.batch;
  Group& group = groups_.Acquire();
  const Instant now = is_auction ? Reactor::Now() : due;
  group = {&sender, due, size, is_auction, false, now - due - StalledUntil(now)};
  if (is_auction && workload.hashes_per_slot == 0) sender.caller->StartAuction(size);
  for (size_t i = 0; i < size; ++i) {
    Send(group, auctions ? !is_auction : random_.Chance(workload.write_share));
  }
}

void Generator::Send(Group& group, bool is_write) {
  Access& access = accesses_.Acquire();
  const bool absent = !is_write && random_.Chance(plan_.workload.absent_share);
  access = {&group, picker_.Pick(random_, absent), is_write};
  client::Operation operation{.verb = client::Verb::kGet, .key = access.key.key.text()};
  if (is_write) {
    PrepareWrite(access, operation);
  } else {
    access.read = checker_.BeginRead(access.key, group.due);
  }
  std::string hash;
  std::array<std::string_view, 4> words;
  if (const size_t hashes = plan_.workload.hashes_per_slot; hashes > 0) {
    hash = access.key.key.HashOf(hashes);
    words = {is_write ? "HSET" : "HGET", hash, operation.key, operation.value};
    operation = {.verb = is_write ? client::Verb::kWrite : client::Verb::kRead,
                 .key = hash,
                 .words = std::span(words).first(is_write ? 4 : 3)};
  }
  outages_[is_write].NoteAsked(access.key.key.slot(), group.due);
  const auto done = [this, &access](const client::Result& result) { OnResult(access, result); };
  if (!group.sender->caller->Submit(operation, done)) {
    done({.outcome = Outcome::kRefused, .error = kNoRoom});
  }
}

void Generator::PrepareWrite(const Access& access, client::Operation& operation) {
  const AnswerChecker::Write write = checker_.BeginWrite(access.key, access.group->due);
  if (write.kind == WriteKind::kDelete) {
    operation.verb = client::Verb::kDelete;
    return;
  }
  MakeValue(write.label, plan_.workload.value_sizes.Draw(random_), value_);
  operation.verb = client::Verb::kSet;
  operation.value = value_;
  if (write.kind == WriteKind::kSetExpiring) {
    operation.options.expiry =
        std::chrono::ceil<std::chrono::milliseconds>(plan_.workload.churn.ttl);
  }
}

void Generator::OnResult(Access& access, const client::Result& result) {
  const Instant now = Reactor::Now();
  Group& group = *access.group;
  const Slot slot = access.key.key.slot();
  const bool served = Served(result);
  client::Counters& reported = group.sender->reported;
  const client::Counters& actual = group.sender->caller->counters();
  Samples& out = mailbox_.filling();
  out.samples.push_back({
      .due = group.due,
      .latency = served ? now - group.due : Histogram::kForever,
      .outage = outages_[access.is_write].NoteFinished(slot, served, now),
      .counts = {CatchUp(reported.redirects, actual.redirects),
                 CatchUp(reported.retries, actual.retries), CatchUp(reported.hedges, actual.hedges),
                 CatchUp(reported.map_loads, actual.map_loads), 0,
                 CatchUp(busy_microseconds_reported_, busy_ / 1us)},
      .series = access.is_write ? kWrites : kReads,
      .moving = moving_[slot],
  });
  if (!served && out.failure_examples.size() < kExamplesPerPostMax) {
    out.failure_examples.emplace_back(WhyFailed(result));
  }
  if (access.is_write) {
    checker_.EndWrite(access.key, EndOf(result), now);
  } else if (served) {
    Check(access, result, now);
  }
  accesses_.Release(access);
  if (!served || group.unfinished == 1) NoteIfLate(group, result, now);
  group.failed |= !served;
  if (--group.unfinished == 0) FinishGroup(group, now);
}

void Generator::NoteIfLate(const Group& group, const client::Result& result, Instant now) {
  if (!group.is_auction || group.failed || plan_.late_path.empty()) return;
  if (Served(result) && now - group.due <= plan_.auction_budget) return;
  LateAuction late{group.due, now - group.due, group.own_delay_offset + StalledUntil(now)};
  if (result.error != kNoRoom) late.journey = group.sender->caller->JourneyOfThisRead();
  if (!Served(result)) late.journey.trouble = WhyFailed(result);
  mailbox_.filling().late_auctions.push_back(std::move(late));
}

Duration Generator::StalledUntil(Instant now) const {
  const Duration turn = now - awake_at_;
  return stalled_ + (turn > kUsualTurnMax ? turn : 0ns);
}

void Generator::Check(const Access& access, const client::Result& result, Instant now) {
  const auto value = result.outcome == Outcome::kOk ? std::optional(result.value) : std::nullopt;
  const auto fault = checker_.Judge(access.key, access.read, value, now);
  if (!fault) return;
  Samples& out = mailbox_.filling();
  if (out.wrong_answers++ < kExamplesPerPostMax) {
    out.wrong_examples.push_back(
        fmt::format("{} in slot {}: {}", access.key.key.text(), access.key.key.slot(), *fault));
  }
}

void Generator::FinishGroup(Group& group, Instant now) {
  if (group.is_auction) {
    Sample sample{.due = group.due,
                  .latency = group.failed ? Histogram::kForever : now - group.due,
                  .series = kAuctions};
    sample.counts[kLateAuctions] = sample.latency > plan_.auction_budget;
    mailbox_.filling().samples.push_back(sample);
  }
  groups_.Release(group);
}

}  // namespace gimbal::bench
