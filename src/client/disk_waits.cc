#include "client/disk_waits.h"

#include <algorithm>
#include <array>
#include <utility>

namespace gimbal::client {
namespace {

constexpr size_t kSyncsInFlightMax = 64;
// Rounds are a quarter of the time so far apart, within these.
constexpr Duration kSyncRestMin = 200us;
constexpr Duration kSyncRestMax = 50ms;
// So that a wait without a timeout notices when its caller has no time left.
constexpr Duration kSyncTimeoutMax = 250ms;

// The map that a write was sent by may have been from before a recovery that was over by then. The
// times show that, with room for clocks whose rates differ.
bool MayBeLost(const WrittenSlots::Range& writes, int64_t recovered, Duration known_for,
               Instant now) {
  const Duration age = now - writes.sent_at;
  return recovered > static_cast<uint32_t>(writes.epoch) && age + age / 32 >= known_for;
}

int64_t FirstVersionFor(const WrittenSlots::Range& writes) {
  return writes.in_doubt_until ? static_cast<int64_t>(kAfterPendingEntries) : 0;
}

}  // namespace

DiskWait::DiskWait(Router& router, WrittenSlots& written, const WaitAofArguments& arguments,
                   Client::TimeLeft time_left, Client::Callback done)
    : router_(router),
      written_(written),
      arguments_(arguments),
      time_left_(std::move(time_left)),
      done_(std::move(done)),
      ranges_(written.ranges()),
      refusal_(arguments.error),
      next_round_(router.environment(), [this] { BeginRound(); }) {
  for (size_t i = 0; i < ranges_.size(); ++i) {
    parts_.push_back({.range = i,
                      .slots = ranges_[i].slots,
                      .version = FirstVersionFor(ranges_[i]),
                      .disks = ranges_[i].disks});
  }
  next_round_.Set(began_);
}

Duration DiskWait::TimeLeft() const {
  const Duration own = arguments_.timeout - (Now() - began_);
  return time_left_ ? std::min(own, time_left_()) : own;
}

void DiskWait::BeginRound() {
  next_part_ = 0;
  AskSome();
}

void DiskWait::AskSome() {
  for (; next_part_ < parts_.size() && in_flight_ < kSyncsInFlightMax && refusal_.empty();
       ++next_part_) {
    const Part& part = parts_[next_part_];
    if (part.disks > 0 && arguments_.wanted.IsMetBy(part.disks)) continue;
    const std::array numbers{std::to_string(part.slots.last),
                             std::to_string(static_cast<uint64_t>(ranges_[part.range].after)),
                             std::to_string(part.version)};
    const std::array<std::string_view, 5> words{"SLOTSYNC", ShortKeyOf(part.slots.first),
                                                numbers[0], numbers[1], numbers[2]};
    in_flight_ += router_.Submit(
        {.verb = Verb::kAskOwner,
         .key = words[1],
         .timeout = std::clamp<Duration>(TimeLeft(), 1ms, kSyncTimeoutMax),
         .words = words},
        [this, index = next_part_](const Result& result) { OnAnswer(index, result); });
  }
  if (in_flight_ == 0) EndRound();
}

// See the summary of SLOTSYNC for the reply.
void DiskWait::OnAnswer(size_t index, const Result& result) {
  --in_flight_;
  if (result.outcome == Outcome::kRefused) refusal_ = result.error;
  if (result.outcome == Outcome::kOk && result.reply->elements.size() >= 6) {
    const std::vector<Reply>& numbers = result.reply->elements;
    const Part asked = parts_[index];
    const auto last = static_cast<Slot>(
        std::clamp<int64_t>(numbers[1].integer, asked.slots.first, asked.slots.last));
    const auto disks =
        static_cast<size_t>(std::clamp<int64_t>(numbers[2].integer, 0, DisksWanted::kAll));
    parts_[index] = {asked.range,
                     {asked.slots.first, last},
                     numbers[0].integer,
                     disks,
                     MayBeLost(ranges_[asked.range], numbers[4].integer,
                               std::chrono::microseconds(numbers[5].integer), Now())};
    if (last < asked.slots.last)
      parts_.push_back({asked.range,
                        {static_cast<Slot>(last + 1), asked.slots.last},
                        FirstVersionFor(ranges_[asked.range])});
    if (numbers[3].integer == 0 && arguments_.wanted.local > 0) refusal_ = kWaitAofNeedsADisk;
  }
  if (TimeLeft() <= Duration{}) next_part_ = parts_.size();
  AskSome();
}

void DiskWait::EndRound() {
  if (!refusal_.empty()) return Finish({.outcome = Outcome::kRefused, .error = refusal_});
  // Writes that may be lost are told of once.
  std::vector<size_t> disks(ranges_.size(), DisksWanted::kAll);
  size_t least = DisksWanted::kAll;
  for (const Part& part : parts_) {
    // A count must not be kept for a write that may run after it was taken.
    const bool lasts = ranges_[part.range].in_doubt_until < began_;
    disks[part.range] = lasts ? std::min(disks[part.range], part.disks) : 0;
    least = std::min(least, part.disks);
  }
  for (const Part& part : parts_) {
    if (part.is_lost) disks[part.range] = DisksWanted::kAll;
  }
  for (size_t i = 0; i < ranges_.size(); ++i) written_.NoteDisks(ranges_[i], disks[i]);
  if (std::ranges::any_of(parts_, &Part::is_lost)) {
    return Finish({.outcome = Outcome::kUncertain, .error = kRecoveryCameBetween});
  }
  const Duration left = TimeLeft();
  if (!arguments_.wanted.IsMetBy(least) && left > Duration{}) {
    const Instant now = Now();
    return next_round_.Set(
        now + std::min(std::clamp((now - began_) / 4, kSyncRestMin, kSyncRestMax), left));
  }
  const DisksWanted given = arguments_.wanted.Given(least);
  const Reply reply{
      .type = Reply::Type::kArray,
      .elements = {
          {.type = Reply::Type::kInteger, .integer = static_cast<int64_t>(given.local)},
          {.type = Reply::Type::kInteger, .integer = static_cast<int64_t>(given.replicas)}}};
  Finish({.outcome = Outcome::kOk, .integer = static_cast<int64_t>(least), .reply = &reply});
}

void DiskWait::Finish(const Result& result) {
  router_.Tell(done_, result);
  done_ = nullptr;
}

}  // namespace gimbal::client
