#include "transfer/cluster/carrier.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/check.h"
#include "command/table.h"

namespace gimbal::transfer {
namespace {

constexpr Duration kPollMax = 100ms;

// 0 if INFO lacks it.
uint64_t FigureOf(std::string_view info, std::string_view label) {
  uint64_t figure = 0;
  if (const size_t at = info.find(label); at != std::string_view::npos) {
    std::from_chars(info.begin() + at + label.size(), info.end(), figure);
  }
  return figure;
}

// The requests for keys that INFO has counted, but for those of the kinds that tools send.
std::optional<uint64_t> ClientsRequestsIn(std::string_view info) {
  constexpr std::string_view kLabel = "\ncmdstat_";
  if (info.find("# Commandstats") == info.npos) return std::nullopt;
  uint64_t requests = 0;
  for (size_t at = info.find(kLabel); at != info.npos; at = info.find(kLabel)) {
    info.remove_prefix(at + kLabel.size());
    const Command* command = FindCommand(info.substr(0, info.find(':')));
    if (command == nullptr || command->on_slot == nullptr) continue;
    if (command->name.starts_with("slot") || command->name == "transact") continue;
    requests += FigureOf(info, "calls=");
  }
  return requests;
}

// About its size in RESP.
size_t BytesOf(const RespValue& reply) {
  size_t bytes = reply.text.size() + 4;
  for (const RespValue& part : reply.elements) bytes += BytesOf(part);
  return bytes;
}

}  // namespace

Carrier::Carrier(uint32_t number, client::Options options, client::Environment* environment,
                 Allowance& allowance)
    : number_(number),
      first_seed_(options.seeds.front()),
      allowance_(allowance),
      environment_(environment != nullptr ? *environment : reactor_.emplace()),
      router_(environment_, std::move(options), client::MakeBulkPolicy(environment_)) {}

absl::Status Carrier::AwaitMap() {
  const std::string& trouble = router_.last_trouble();
  const auto is_denied = [&] {
    return trouble.starts_with("NOAUTH") || trouble.starts_with("WRONGPASS");
  };
  PollUntil(environment_.now() + once::kTimeoutOfATool,
            [&] { return router_.ready() || is_denied(); });
  if (router_.ready()) return absl::OkStatus();
  if (is_denied()) return absl::PermissionDeniedError(trouble);
  return absl::UnavailableError(trouble.empty() ? first_seed_ + " does not answer" : trouble);
}

client::Remote* Carrier::OwnerOf(Slot slot) const {
  const auto route = router_.routes().Of(slot);
  return route.empty() ? nullptr : route.front().remote;
}

Carrier::Lane& Carrier::LaneOf(Slot slot) {
  const client::Remote* owner = OwnerOf(slot);
  return lanes_[owner == nullptr ? UINT32_MAX : owner->id()];
}

absl::Status Carrier::Carry(std::span<const Slot> slots, Errand& errand,
                            const std::atomic<bool>& stop) {
  // Connections may have closed since it last looked.
  environment_.Poll(0ns);
  errand_ = &errand;
  open_slots_ = slots.size();
  for (const Slot slot : slots) LaneOf(slot).waiting.push_back(slot);
  allowance_.NoteProgress(environment_.now());
  const auto has_stopped = [&] { return stop || !failure_.ok(); };
  while (open_slots_ > 0 && !has_stopped()) RunTurn();
  PollUntil(allowance_.paid_at(), has_stopped);
  // Other writes may still be on their way.
  PollUntil(Instant::max(), [this] { return router_.unfinished() == 0; });
  for (auto& [owner, lane] : lanes_) lane.waiting.clear();
  return std::exchange(failure_, {});
}

std::vector<Slot> Carrier::ASlotOfEachOwner() const {
  std::vector<Slot> slots;
  absl::flat_hash_set<const client::Remote*> seen{nullptr};
  for (const Slot slot : kAllSlots.Each()) {
    if (seen.insert(OwnerOf(slot)).second) slots.push_back(slot);
  }
  return slots;
}

void Carrier::AskOwners(std::span<const std::string_view> words, Duration timeout,
                        absl::FunctionRef<void(const client::Result&)> on_result) {
  for (const Slot slot : ASlotOfEachOwner()) {
    router_.Submit({.verb = client::Verb::kAskServer,
                    .key = ShortKeyOf(slot),
                    .timeout = timeout,
                    .words = words},
                   [&](const client::Result& result) { on_result(result); });
  }
  PollUntil(Instant::max(), [this] { return router_.unfinished() == 0; });
}

// See the summary of SLOTSYNC for the reply.
absl::StatusOr<RecoveryWatch::Answer> Carrier::AskForLastRecovery(SlotRange slots) {
  if (absl::Status ready = AwaitMap(); !ready.ok()) return ready;
  const std::string last = std::to_string(slots.last);
  const std::array<std::string_view, 5> words{"SLOTSYNC", ShortKeyOf(slots.first), last, "0", "0"};
  std::optional<absl::StatusOr<RecoveryWatch::Answer>> answer;
  const auto done = [&](const client::Result& result) {
    if (result.outcome == client::Outcome::kOk) {
      RecoveryWatch::Answer told{slots.last};
      if (const std::vector<RespValue>& numbers = result.reply->elements; numbers.size() > 4) {
        told = {static_cast<Slot>(std::clamp<int64_t>(numbers[1].integer, slots.first, slots.last)),
                static_cast<Epoch>(numbers[4].integer)};
      }
      answer = told;
    } else if (!Outlasts(result, client::Repeats::kHarmlessly)) {
      answer = absl::UnavailableError(fmt::format("slot {}: {}", slots.first, result.error));
    }
  };
  for (allowance_.NoteProgress(environment_.now()); !answer;) {
    router_.Submit({.verb = client::Verb::kAskOwner, .key = words[1], .words = words}, done);
    PollUntil(Instant::max(), [this] { return router_.unfinished() == 0; });
  }
  return *answer;
}

void Carrier::PollUntil(Instant end, const std::function<bool()>& is_done) {
  for (Instant now = environment_.now(); now < end && !is_done(); now = environment_.now()) {
    environment_.Poll(std::min(end - now, kPollMax));
  }
}

void Carrier::FollowMap() {
  const int64_t version = router_.routes().version();
  if (std::exchange(lanes_version_, version) == version) return;
  for (auto& [owner, lane] : lanes_) {
    for (const Slot slot : std::exchange(lane.waiting, {})) LaneOf(slot).waiting.push_back(slot);
  }
}

void Carrier::RunTurn() {
  FollowMap();
  Instant wake_at = environment_.now() + kPollMax;
  for (auto& [owner, lane] : lanes_) wake_at = std::min(wake_at, Feed(owner, lane));
  if (open_slots_ > 0) environment_.Poll(std::max(wake_at - environment_.now(), 0ns));
}

Instant Carrier::Feed(uint32_t owner, Lane& lane) {
  if (lane.waiting.empty()) return Instant::max();
  const Instant now = environment_.now();
  if (!lane.awaits_info && lane.clients.WantsAReading(now)) AskForInfo(owner, lane);
  // No outcome is left there before it is known how much room there is.
  if (errand_->writes() && !lane.clients.has_a_reading()) return Instant::max();

  const bool is_alone = lane.clients.is_idle() && !allowance_.HasClients(now);
  Gear gear = is_alone ? (errand_->writes() ? kWritingAlone : kReadingAlone) : kBesideClients;
  if (errand_->access() == Errand::Access::kKeepsUp) gear = kKeepingUp;
  gear.job_cost = std::min(gear.job_cost, allowance_.job_cost_max());
  while (!lane.waiting.empty() && failure_.ok()) {
    const Instant due_at = std::max(lane.pace.DueAt(gear), allowance_.paid_at());
    if (due_at > now) return due_at;
    const Slot slot = lane.waiting.front();
    lane.waiting.pop_front();
    job_.cost = 0;
    job_.repeats = client::Repeats::kHarmlessly;
    const absl::StatusOr<bool> has_a_job = errand_->MakeJob(slot, gear.job_cost, job_);
    failure_.Update(has_a_job.status());
    has_a_job.value_or(false) ? Send(slot, lane, gear) : void(--open_slots_);
  }
  return Instant::max();
}

void Carrier::AskForInfo(uint32_t owner, Lane& lane) {
  constexpr std::array<std::string_view, 3> kInfo{"INFO", "memory", "commandstats"};
  const auto done = [this, owner, &lane](const client::Result& result) {
    lane.awaits_info = false;
    if (result.outcome == client::Outcome::kTimedOut) {
      if (!Outlasts(result, client::Repeats::kHarmlessly))
        failure_.Update(absl::UnavailableError(std::string(result.error)));
      return;
    }
    const Instant now = environment_.now();
    // Each carrier has its own ids for the servers.
    allowance_.NoteMemory(number_ << 24 ^ owner, FigureOf(result.value, "\nused_memory:"),
                          FigureOf(result.value, "\nmaxmemory:"), now);
    lane.clients.Note(ClientsRequestsIn(result.value), now);
    if (lane.clients.has_clients()) allowance_.NoteClients(now + 2 * lane.clients.gap());
  };
  lane.awaits_info = router_.Submit(
      {.verb = client::Verb::kAskServer, .key = ShortKeyOf(lane.waiting.front()), .words = kInfo},
      done);
}

void Carrier::Send(Slot slot, Lane& lane, const Gear& gear) {
  using client::Repeats;
  const Instant now = environment_.now();
  Repeats repeats = job_.repeats;
  if (repeats == Repeats::kByName && !allowance_.HasRoomForAnOutcome(now))
    repeats = Repeats::kNever;
  size_t bytes = 0;
  for (const std::string_view word : job_.words) bytes += word.size();
  allowance_.Pay(bytes, now);
  const size_t cost = job_.cost;
  lane.pace.NoteSent(kCostOfARequest + cost, gear, now);
  const auto done = [this, slot, &lane, repeats, gear, cost](const client::Result& result) {
    const bool is_answered = result.outcome == client::Outcome::kOk;
    const size_t spent = is_answered ? std::min(cost, errand_->CostShownBy(*result.reply)) : cost;
    lane.pace.NoteDone(kCostOfARequest + cost, cost - spent, gear);
    OnResult(slot, repeats, result);
  };
  const bool is_sent = router_.Submit(
      {.verb = errand_->writes() ? client::Verb::kWrite : client::Verb::kRead,
       .key = ShortKeyOf(slot),
       .timeout = once::kTimeoutOfATool + static_cast<int64_t>(bytes) * once::kTimePerByte,
       .words = job_.words,
       .repeats = repeats},
      done);
  // The router has room for a request of every slot.
  CHECK(is_sent);
}

void Carrier::OnResult(Slot slot, client::Repeats repeats, const client::Result& result) {
  if (result.error.starts_with("OOM") || router_.last_trouble().starts_with("OOM"))
    allowance_.NoteOom();
  if (result.outcome == client::Outcome::kOk || result.outcome == client::Outcome::kNotFound) {
    const Instant now = environment_.now();
    const size_t bytes = BytesOf(*result.reply);
    allowance_.NoteProgress(now);
    allowance_.Pay(bytes, now);
    if (repeats == client::Repeats::kByName) allowance_.NoteOutcome(bytes, now);
    failure_.Update(errand_->OnReply(slot, *result.reply));
  } else if (!Outlasts(result, repeats)) {
    const bool is_unmarked =
        result.outcome == client::Outcome::kUncertain && !result.error.starts_with("UNCERTAIN");
    const absl::Status cause(
        result.error.starts_with("OOM") ? absl::StatusCode::kResourceExhausted
                                        : absl::StatusCode::kUnavailable,
        fmt::format("slot {}: {}{}", slot, is_unmarked ? "UNCERTAIN " : "", result.error));
    failure_.Update(errand_->OnFailure(slot, result, cause));
  }
  // A slot that is begun is finished first, so that few are open at a time.
  LaneOf(slot).waiting.push_front(slot);
}

bool Carrier::Outlasts(const client::Result& result, client::Repeats repeats) {
  const Instant now = environment_.now();
  if (result.outcome == client::Outcome::kRefused && result.error.starts_with("OOM")) {
    allowance_.NoteProgress(now);
    return repeats == client::Repeats::kByName || allowance_.HasOutcomes(now);
  }
  // It can take long for a slot to reach its owner.
  if (result.error.find(kSlotIsFilling) != std::string_view::npos) allowance_.NoteProgress(now);
  const bool may_repeat =
      result.outcome == client::Outcome::kTimedOut ||
      (result.outcome == client::Outcome::kUncertain && repeats == client::Repeats::kHarmlessly);
  return may_repeat && allowance_.HasPatience(now);
}

}  // namespace gimbal::transfer
