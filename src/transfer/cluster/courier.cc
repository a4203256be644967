#include "transfer/cluster/courier.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/once.h"
#include "command/command.h"

namespace gimbal::transfer {
namespace {

// For one shard in one round, which is about 100 microseconds of its time.
constexpr size_t kBatchCost = 64 * 1024;
// So that a batch of tiny commands takes no longer.
constexpr size_t kJobCostMin = 512;
// The other shards do not wait longer than this for one that is slow, or rest longer.
constexpr Duration kRoundMax = 100ms;

client::Options ClientOptionsFor(const CourierOptions& options) {
  client::Options client{.login = options.login, .timeout = once::kTimeoutOfATool};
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

}  // namespace

Courier::Courier(CourierOptions options, OnReply on_reply)
    : options_(std::move(options)),
      on_reply_(std::move(on_reply)),
      environment_(options_.environment != nullptr ? *options_.environment : reactor_.emplace()),
      router_(environment_, ClientOptionsFor(options_), client::MakeBulkPolicy(environment_)) {}

void Courier::Add(Slot slot, Job job) {
  job.cost = std::max(job.cost, job.command.size());
  const auto [queue, is_first] = jobs_.try_emplace(slot);
  queue->second.push_back(std::move(job));
  if (is_first) lanes_[OwnerOf(slot)].waiting.push_back(slot);
}

uint32_t Courier::OwnerOf(Slot slot) const {
  const auto route = router_.routes().Of(slot);
  return route.empty() ? UINT32_MAX : route.front().remote->id();
}

absl::Status Courier::Deliver() {
  const auto outcome = [this] { return failed_job_ ? failure_of_job_ : failure_; };
  if (jobs_.empty() || !failure_.ok()) return outcome();
  if (absl::Status ready = AwaitMap(); !ready.ok()) return ready;
  for (const auto& [slot, queue] : jobs_) {
    if (!queue.front().writes) break;
    if (absl::Status watched = recoveries_.Watch(slot); !watched.ok()) return watched;
  }
  progressed_at_ = environment_.now();
  while (!jobs_.empty() && failure_.ok()) RunRound();
  // Other writes may still be on their way.
  PollUntil(Instant::max(), [this] { return router_.unfinished() == 0; });
  return outcome();
}

// See the summary of SLOTSYNC for the reply.
absl::StatusOr<RecoveryWatch::Answer> Courier::AskForLastRecovery(SlotRange slots) {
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
  for (progressed_at_ = environment_.now(); !answer;) {
    router_.Submit({.verb = client::Verb::kAskOwner, .key = words[1], .words = words}, done);
    PollUntil(Instant::max(), [this] { return router_.unfinished() == 0; });
  }
  return *answer;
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
    environment_.Poll(std::min(end - now, kRoundMax));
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

void Courier::RunRound() {
  FollowMap();
  const Instant began = environment_.now();
  std::vector<const Lane*> started;
  for (auto& [owner, lane] : lanes_) {
    if (lane.in_flight > 0 || lane.waiting.empty()) continue;
    const bool names = jobs_[lane.waiting.front()].front().writes && !met_oom_;
    names&& outcomes_.WantsMemoryOf(owner, began) ? AskForMemory(owner, lane) : SendBatch(lane);
    started.push_back(&lane);
  }
  const size_t unfinished = router_.unfinished();
  PollUntil(began + kRoundMax, [&] {
    return router_.unfinished() < unfinished && std::ranges::none_of(started, &Lane::in_flight);
  });

  const Duration took = environment_.now() - began;
  Duration length = took + std::min(took, kRoundMax);
  if (const size_t bytes = std::exchange(done_bytes_, 0); options_.rate_max > 0) {
    length = std::max<Duration>(length, Duration(1s) * bytes / options_.rate_max);
  }
  PollUntil(began + length, [this] { return !failure_.ok(); });
}

void Courier::AskForMemory(uint32_t owner, Lane& lane) {
  constexpr std::array<std::string_view, 2> kInfo{"INFO", "memory"};
  const auto done = [this, owner, &lane](const client::Result& result) {
    --lane.in_flight;
    if (result.outcome == client::Outcome::kTimedOut) {
      if (!Outlasts(result, client::Repeats::kHarmlessly))
        failure_.Update(absl::UnavailableError(std::string(result.error)));
      return;
    }
    outcomes_.NoteMemory(owner, FigureOf(result.value, "\nused_memory:"),
                         FigureOf(result.value, "\nmaxmemory:"), environment_.now());
    if (failure_.ok()) SendBatch(lane);
  };
  lane.in_flight += router_.Submit(
      {.verb = client::Verb::kAskServer, .key = ShortKeyOf(lane.waiting.front()), .words = kInfo},
      done);
}

void Courier::SendBatch(Lane& lane) {
  for (size_t cost = 0; cost < kBatchCost && !lane.waiting.empty(); lane.waiting.pop_front()) {
    const Job& job = jobs_[lane.waiting.front()].front();
    if (failed_job_ && job.number >= *failed_job_) {
      jobs_.erase(lane.waiting.front());
      continue;
    }
    cost += std::max(job.cost, kJobCostMin);
    Send(lane.waiting.front(), lane);
  }
}

void Courier::Send(Slot slot, Lane& lane) {
  using client::Repeats;
  const Job& job = jobs_[slot].front();
  const bool lacks_room = met_oom_ || outcomes_.IsSpent(environment_.now());
  const Repeats repeats =
      job.repeats == Repeats::kByName && lacks_room ? Repeats::kNever : job.repeats;
  RespValue command;
  ReadResp(job.command, command);
  std::vector<std::string_view> words(command.elements.size());
  std::ranges::transform(command.elements, words.begin(), &RespValue::text);
  // The router has room for a request of every slot.
  lane.in_flight += router_.Submit(
      {.verb = job.writes ? client::Verb::kWrite : client::Verb::kRead,
       .key = ShortKeyOf(slot),
       .timeout = once::kTimeoutOfATool + std::ssize(job.command) * once::kTimePerByte,
       .words = words,
       .repeats = repeats},
      [this, slot, &lane, repeats](const client::Result& result) {
        --lane.in_flight;
        OnResult(slot, repeats, result);
      });
}

void Courier::OnResult(Slot slot, client::Repeats repeats, const client::Result& result) {
  met_oom_ |= result.error.starts_with("OOM") || router_.last_trouble().starts_with("OOM");
  std::deque<Job>& queue = jobs_[slot];
  if (result.outcome == client::Outcome::kOk || result.outcome == client::Outcome::kNotFound) {
    progressed_at_ = environment_.now();
    if (repeats == client::Repeats::kByName) {
      outcomes_gone_at_ = progressed_at_ + once::kTakesRoomFor;
      outcomes_.NoteOutcome(result.value.size(), progressed_at_);
    }
    failure_.Update(on_reply_(slot, *result.reply));
    done_bytes_ += queue.front().command.size();
    for (const RespValue& part : result.reply->elements) done_bytes_ += part.text.size();
    queue.pop_front();
  } else if (!Outlasts(result, repeats)) {
    Fail(slot, result);
  }
  if (queue.empty()) {
    jobs_.erase(slot);
  } else {
    // A slot that is begun is finished first, so that a backup has few snapshots open.
    lanes_[OwnerOf(slot)].waiting.push_front(slot);
  }
}

void Courier::Fail(Slot slot, const client::Result& result) {
  const bool is_unmarked =
      result.outcome == client::Outcome::kUncertain && !result.error.starts_with("UNCERTAIN");
  const absl::Status cause = absl::UnavailableError(
      fmt::format("slot {}: {}{}", slot, is_unmarked ? "UNCERTAIN " : "", result.error));
  const uint64_t number = jobs_[slot].front().number;
  if (number == 0 || result.outcome == client::Outcome::kTimedOut) failure_.Update(cause);
  if (failed_job_ && *failed_job_ <= number) return;
  failed_job_ = number;
  failure_of_job_ = cause;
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
