#include "transfer/cluster/courier.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <set>

#include "base/check.h"
#include "base/once.h"
#include "command/table.h"

namespace gimbal::transfer {
namespace {

constexpr Duration kPollMax = 100ms;

client::Options ClientOptionsFor(const CourierOptions& options) {
  client::Options client{.login = options.login, .timeout = once::kTimeoutOfATool};
  client.is_batch = !options.keeps_up;
  for (const Endpoint& seed : options.seeds) client.seeds.push_back(seed.ToString());
  return client;
}

// 0 if INFO lacks it.
uint64_t FigureOf(std::string_view info, std::string_view label) {
  uint64_t figure = 0;
  if (const size_t at = info.find(label); at != std::string_view::npos) {
    std::from_chars(info.begin() + at + label.size(), info.end(), figure);
  }
  return figure;
}

// The requests for keys that INFO has counted, but for those of the kinds that tools send.
std::optional<uint64_t> ClientsRequestsIn(std::string_view info, bool counts_transactions) {
  constexpr std::string_view kLabel = "\ncmdstat_";
  if (info.find("# Commandstats") == info.npos) return std::nullopt;
  uint64_t requests = 0;
  for (size_t at = info.find(kLabel); at != info.npos; at = info.find(kLabel)) {
    info.remove_prefix(at + kLabel.size());
    const Command* command = FindCommand(info.substr(0, info.find(':')));
    if (command == nullptr || command->on_slot == nullptr || command->name.starts_with("slot"))
      continue;
    if (counts_transactions || command->name != "transact") requests += FigureOf(info, "calls=");
  }
  return requests;
}

size_t BytesOf(const Courier::Job& job) {
  size_t bytes = 0;
  for (const std::string_view word : job.words) bytes += word.size();
  return bytes;
}

// About its size in RESP.
size_t BytesOf(const RespValue& reply) {
  size_t bytes = reply.text.size() + 4;
  for (const RespValue& part : reply.elements) bytes += BytesOf(part);
  return bytes;
}

}  // namespace

Courier::Courier(CourierOptions options, OnReply on_reply, Supply supply)
    : options_(std::move(options)),
      on_reply_(std::move(on_reply)),
      supply_(std::move(supply)),
      environment_(options_.environment != nullptr ? *options_.environment : reactor_.emplace()),
      router_(environment_, ClientOptionsFor(options_), client::MakeBulkPolicy(environment_)) {}

void Courier::Add(Slot slot, Job job) {
  job.cost = std::max(job.cost, job.command.size());
  Open(slot);
  jobs_[slot].push_back(std::move(job));
}

void Courier::Open(Slot slot) {
  if (jobs_.try_emplace(slot).second) lanes_[OwnerOf(slot)].waiting.push_back(slot);
}

Courier::Job* Courier::NextJobOf(Slot slot, size_t cost) {
  std::list<Job>& queue = jobs_[slot];
  if (queue.empty() && supply_) {
    absl::StatusOr<std::optional<Job>> job = supply_(slot, cost);
    failure_.Update(job.status());
    if (job.ok() && *job) queue.push_back(**std::move(job));
  }
  if (!queue.empty()) return &queue.front();
  jobs_.erase(slot);
  return nullptr;
}

uint32_t Courier::OwnerOf(Slot slot) const {
  const auto route = router_.routes().Of(slot);
  return route.empty() ? UINT32_MAX : route.front().remote->id();
}

absl::Status Courier::Deliver() {
  if (jobs_.empty()) return failure_;
  if (absl::Status ready = AwaitMap(); !ready.ok()) return ready;
  progressed_at_ = environment_.now();
  while (!jobs_.empty() && failure_.ok()) RunTurn();
  PollUntil(paid_at_, [this] { return !failure_.ok(); });
  // Other writes may still be on their way.
  PollUntil(Instant::max(), [this] { return router_.unfinished() == 0; });
  return failure_;
}

void Courier::TellOwners(std::span<const std::string_view> words) {
  std::set<uint32_t> told;
  for (const Slot slot : kAllSlots.Each()) {
    const uint32_t owner = OwnerOf(slot);
    if ((slot > 0 && owner == OwnerOf(slot - 1)) || !told.insert(owner).second) continue;
    router_.Submit({.verb = client::Verb::kAskServer,
                    .key = ShortKeyOf(slot),
                    .timeout = kPollMax,
                    .words = words},
                   [](const client::Result&) {});
  }
  PollUntil(Instant::max(), [this] { return router_.unfinished() == 0; });
}

absl::Status Courier::AwaitMap() {
  const std::string& trouble = router_.last_trouble();
  const auto is_denied = [&] {
    return trouble.starts_with("NOAUTH") || trouble.starts_with("WRONGPASS");
  };
  PollUntil(environment_.now() + once::kTimeoutOfATool,
            [&] { return router_.ready() || is_denied(); });
  if (router_.ready()) return absl::OkStatus();
  if (is_denied()) return absl::PermissionDeniedError(trouble);
  return absl::UnavailableError(
      trouble.empty() ? options_.seeds.front().ToString() + " does not answer" : trouble);
}

void Courier::PollUntil(Instant end, const std::function<bool()>& is_done) {
  for (Instant now = environment_.now(); now < end && !is_done(); now = environment_.now()) {
    environment_.Poll(std::min(end - now, kPollMax));
  }
}

void Courier::FollowMap() {
  const int64_t version = router_.routes().version();
  if (std::exchange(lanes_version_, version) == version) return;
  for (auto& [owner, lane] : lanes_) {
    for (const Slot slot : std::exchange(lane.waiting, {})) {
      lanes_[OwnerOf(slot)].waiting.push_back(slot);
    }
  }
}

void Courier::RunTurn() {
  FollowMap();
  const Instant now = turn_at_ = environment_.now();
  Instant wake_at = now + kPollMax;
  if (now < paid_at_) {
    wake_at = std::min(wake_at, paid_at_);
  } else {
    for (auto& [owner, lane] : lanes_) wake_at = std::min(wake_at, Feed(owner, lane));
  }
  if (!jobs_.empty()) environment_.Poll(wake_at - now);
}

Gear Courier::GearOf(const Lane& lane) const {
  const bool is_alone = lane.clients.is_idle() && turn_at_ >= has_clients_until_;
  // A low rate would come in large bursts.
  Gear gear = is_alone && options_.rate_max == 0 ? kAlone : kBesideClients;
  if (is_alone || options_.keeps_up) gear.time_per_cost = 0ns;
  // Its servers may be far away. A backup must keep few snapshots open even so.
  if (options_.keeps_up && supply_) gear.window = kSlotCount * kCostOfARequest;
  return gear.SharedBy(options_.sharers);
}

Instant Courier::Feed(uint32_t owner, Lane& lane) {
  if (lane.waiting.empty()) return Instant::max();
  const bool names = !met_oom_ && (supply_ || jobs_[lane.waiting.front()].front().writes);
  const bool needs_info = names && outcomes_.WantsMemoryOf(owner, turn_at_);
  if (!lane.awaits_info && (needs_info || lane.clients.WantsAReading(turn_at_)))
    AskForInfo(owner, lane);
  if (needs_info) return Instant::max();
  const Gear gear = GearOf(lane);
  for (; !lane.waiting.empty() && failure_.ok(); lane.waiting.pop_front()) {
    if (lane.pace.DueAt(gear) > turn_at_) return lane.pace.DueAt(gear);
    if (NextJobOf(lane.waiting.front(), gear.job_cost) != nullptr)
      Send(lane.waiting.front(), lane, gear);
  }
  return Instant::max();
}

void Courier::AskForInfo(uint32_t owner, Lane& lane) {
  constexpr std::array<std::string_view, 3> kInfo{"INFO", "memory", "commandstats"};
  const auto done = [this, owner, &lane](const client::Result& result) {
    lane.awaits_info = false;
    if (result.outcome == client::Outcome::kTimedOut) {
      if (!Outlasts(result, client::Repeats::kHarmlessly))
        failure_.Update(absl::UnavailableError(std::string(result.error)));
      return;
    }
    const Instant now = environment_.now();
    outcomes_.NoteMemory(owner, FigureOf(result.value, "\nused_memory:"),
                         FigureOf(result.value, "\nmaxmemory:"), now);
    lane.clients.Note(ClientsRequestsIn(result.value, !has_sent_transactions_), now);
    if (lane.clients.has_clients()) has_clients_until_ = now + 2 * lane.clients.gap();
  };
  lane.awaits_info = router_.Submit(
      {.verb = client::Verb::kAskServer, .key = ShortKeyOf(lane.waiting.front()), .words = kInfo},
      done);
}

void Courier::Pay(size_t bytes) {
  if (options_.rate_max == 0) return;
  paid_at_ =
      std::max(paid_at_, turn_at_ - 1ms) + Duration(Duration(1s) * bytes / options_.rate_max);
}

void Courier::Send(Slot slot, Lane& lane, const Gear& gear) {
  using client::Repeats;
  Job& job = jobs_[slot].front();
  const bool lacks_room = met_oom_ || outcomes_.IsSpent(environment_.now());
  const Repeats repeats =
      job.repeats == Repeats::kByName && lacks_room ? Repeats::kNever : job.repeats;
  if (job.words.empty()) {
    RespValue command;
    ReadResp(job.command, command);
    for (const RespValue& word : command.elements) job.words.push_back(word.text);
  }
  has_sent_transactions_ |= job.words.front() == "TRANSACT";
  Pay(BytesOf(job));
  lane.pace.NoteSent(kCostOfARequest + job.cost, gear, turn_at_);
  // The router has room for a request of every slot.
  const bool is_sent = router_.Submit(
      {.verb = job.writes ? client::Verb::kWrite : client::Verb::kRead,
       .key = ShortKeyOf(slot),
       .timeout = once::kTimeoutOfATool + static_cast<int64_t>(BytesOf(job)) * once::kTimePerByte,
       .words = job.words,
       .repeats = repeats},
      [this, slot, &lane, repeats, gear](const client::Result& result) {
        const size_t cost = true_cost_ = jobs_[slot].front().cost;
        OnResult(slot, repeats, result);
        lane.pace.NoteDone(kCostOfARequest + cost, cost - std::min(cost, true_cost_), gear);
      });
  CHECK(is_sent);
}

void Courier::OnResult(Slot slot, client::Repeats repeats, const client::Result& result) {
  met_oom_ |= result.error.starts_with("OOM") || router_.last_trouble().starts_with("OOM");
  std::list<Job>& queue = jobs_[slot];
  const bool is_taken = queue.front().takes_refusals &&
                        result.outcome == client::Outcome::kRefused && result.reply != nullptr &&
                        !result.error.starts_with("OOM");
  if (result.outcome == client::Outcome::kOk || result.outcome == client::Outcome::kNotFound ||
      is_taken) {
    progressed_at_ = environment_.now();
    if (repeats == client::Repeats::kByName) {
      outcomes_gone_at_ = progressed_at_ + once::kTakesRoomFor;
      outcomes_.NoteOutcome(BytesOf(*result.reply), progressed_at_);
    }
    failure_.Update(on_reply_(slot, *result.reply));
    Pay(BytesOf(*result.reply));
    queue.pop_front();
  } else if (!Outlasts(result, repeats)) {
    const bool is_unmarked =
        result.outcome == client::Outcome::kUncertain && !result.error.starts_with("UNCERTAIN");
    failure_.Update(absl::UnavailableError(
        fmt::format("slot {}: {}{}", slot, is_unmarked ? "UNCERTAIN " : "", result.error)));
  }
  if (queue.empty() && !supply_) {
    jobs_.erase(slot);
  } else {
    // A slot that is begun is finished first, so that a backup has few snapshots open.
    lanes_[OwnerOf(slot)].waiting.push_front(slot);
  }
}

bool Courier::Outlasts(const client::Result& result, client::Repeats repeats) {
  const Instant now = environment_.now();
  if (result.outcome == client::Outcome::kRefused && result.error.starts_with("OOM")) {
    progressed_at_ = now;
    return repeats == client::Repeats::kByName || now < outcomes_gone_at_;
  }
  // It can take long for a slot to reach its owner.
  if (result.error.find(kSlotIsFilling) != std::string_view::npos) progressed_at_ = now;
  const bool may_repeat =
      result.outcome == client::Outcome::kTimedOut ||
      (result.outcome == client::Outcome::kUncertain && repeats == client::Repeats::kHarmlessly);
  return may_repeat && now - progressed_at_ < once::kTimeoutOfATool;
}

}  // namespace gimbal::transfer
