#include "scheduler/input_queue.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "scheduler/scheduler.h"

namespace gimbal {
namespace {

// A queue stands once most reads have waited for the first of these, throughout the second. The
// queue behind a short stall is better served in order, since none of it need be late.
constexpr Duration kStandingDelay = 4ms;
constexpr Duration kStandingTime = 50ms;
constexpr int kLatenessMax = 64;

// After this long without any, pipelines have nobody to yield to, and save the queue's system
// calls.
constexpr Duration kShortRequestsMemory = 1s;

// Against 1 for the short requests that are read at once or by rank.
struct Weights {
  double least;
  double most;
};
constexpr std::array<Weights, 4> kWeights{{{1, 1}, {1.0 / 16, 16}, {1.0 / 8, 2}, {1.0 / 32, 1}}};
// A line's weight begins to double when its oldest input is this old.
constexpr Duration kPatience = 700ms;
constexpr Duration kDoublingTime = 100ms;
// A stream that is always seconds ahead must not keep others waiting for as long.
constexpr Duration kAgeWhenAddedMax = 1300ms;

// A short request that has waited for the first of these cuts the jobs' duty, but only once
// for each stall. They can bear about a dozen cuts a second.
constexpr Duration kDisturbingDelay = 1500us;
constexpr Duration kCutInterval = 10ms;
constexpr double kDutyCut = 0.8;
constexpr Duration kDutyDoublingTime = 250ms;

// A longer turn has lost its CPU meanwhile.
constexpr Duration kChargeMax = 1ms;
// So that lines take turns even on a clock that stands still.
constexpr Duration kChargeMin = 1us;

// Each host is at the top once in this time. Servers whose clocks are a second apart then disagree
// about one host in 65.
constexpr int kRotationMsBits = 16;

}  // namespace

void InputQueue::NoteReadAtOnce(WorkClass work, Instant arrived, Instant now) {
  has_read_at_once_ = true;
  if (work != WorkClass::kShort) return;
  expects_short_until_ = now + kShortRequestsMemory;
  if (now - arrived >= kDisturbingDelay && now >= duty_cut_at_ + kCutInterval) {
    duty_cut_at_ = now;
    duty_ = std::max(duty_ * kDutyCut, kWeights[kBatches].least);
  }
  if (lateness_ == 0) late_since_ = now;
  lateness_ = std::clamp(lateness_ + (now - arrived >= kStandingDelay ? 1 : -1), 0, kLatenessMax);
  if (lateness_ < kLatenessMax || now - late_since_ < kStandingTime) return;
  overloaded_ = true;
  overload_counted_at_ = now;
  lateness_ = 0;
}

void InputQueue::Add(Reader& reader, WorkClass work, Rank rank, Instant since) {
  CHECK(!reader.IsQueued());
  const Instant now = clock_.Now();
  Waiting& waiting = waiting_[static_cast<size_t>(work)];
  if (work != WorkClass::kShort) rank = {.serial = ++added_};
  const auto [place, is_unique] = waiting.in_order.emplace(rank, &reader);
  CHECK(is_unique);
  reader.in_order_ = place;
  reader.by_age_ = waiting.by_age.emplace(std::clamp(since, now - kAgeWhenAddedMax, now), &reader);
  reader.class_ = work;
  reader.queued_at_ = now;
  ++size_;
}

void InputQueue::Remove(Reader& reader) {
  const std::optional<WorkClass> work = std::exchange(reader.class_, std::nullopt);
  if (!work) return;
  Waiting& waiting = waiting_[static_cast<size_t>(*work)];
  waiting.in_order.erase(reader.in_order_);
  waiting.by_age.erase(reader.by_age_);
  --size_;
}

void InputQueue::Serve(Instant turn_began) {
  const bool has_read_at_once = std::exchange(has_read_at_once_, false);
  if (!has_read_at_once && WaitingIn(kRanked).in_order.empty()) overloaded_ = false;
  if (size_ == 0) return;
  const Instant now = clock_.Now();
  for (Instant& end : rests_end_at_) end = now >= end ? Instant{} : end;
  if (overloaded_) {
    counts_.overloaded_time += now - std::exchange(overload_counted_at_, now);
    expects_short_until_ = now + kShortRequestsMemory;
  }
  if (has_read_at_once) Charge(kRanked, now - turn_began, 1);
  const std::optional<Line> line = NextLine(has_read_at_once, now);
  if (!line || now < ReadyAt(*line)) return;
  turn_ = {*line, now, WeightOf(*line, now)};
  Read(*line, now);
}

void InputQueue::EndTurn(bool shares_its_cpu) {
  const std::optional<Turn> turn = std::exchange(turn_, std::nullopt);
  if (!turn) return;
  const Instant now = clock_.Now();
  Charge(turn->line, now - turn->began, turn->weight);
  // In an overload the weights divide the time, and nothing is left over for a rest to give away.
  if (turn->line == kBatches || (turn->line == kPipelines && shares_its_cpu && !overloaded_))
    Rest(turn->line, std::min(now - turn->began, kChargeMax), turn->weight, now);
}

void InputQueue::Rest(Line line, Duration worked, double weight, Instant now) {
  const Duration passed = now - std::exchange(duty_raised_at_, now);
  duty_ =
      std::min(duty_ * std::exp2(Seconds(passed) / Seconds(kDutyDoublingTime)), 1.0);
  // Input that is overdue rests less.
  const double duty = std::max(duty_, kWeights[kBatches].least * weight / kWeights[line].least);
  if (duty < 1) rests_end_at_[line] = now + std::chrono::duration_cast<Duration>(worked / duty - worked);
}

Instant InputQueue::ReadyAt() const {
  if (size_ == 0) return Instant::max();
  const Instant first =
      std::min({ReadyAt(kRanked), ReadyAt(kShed), ReadyAt(kPipelines), ReadyAt(kBatches)});
  return link_.IsLimited() && first <= clock_.Now() ? Instant{} : first;
}

Instant InputQueue::ReadyAt(Line line) const {
  const Waiting& waiting = waiting_[ClassOf(line)];
  if (waiting.by_age.empty()) return Instant::max();
  const Instant rested = rests_end_at_[line];
  if (!link_.IsLimited()) return rested;
  if (line != kShed) return std::max(rested, link_.ServesAt());
  return std::max(waiting.by_age.begin()->first + kRefusedAfter, link_.RefusesAt());
}

size_t InputQueue::ClassOf(Line line) {
  constexpr std::array kClasses{WorkClass::kShort, WorkClass::kShort, WorkClass::kPipelined,
                                WorkClass::kBatch};
  return static_cast<size_t>(kClasses[line]);
}

double InputQueue::WeightOf(Line line, Instant now) {
  const Duration overdue = now - WaitingIn(line).by_age.begin()->first - kPatience;
  const auto [least, most] = kWeights[line];
  // Reading a large write takes as much of the link as serving it, so refusals only get the rest.
  if (line == kShed && link_.IsLimited()) return least;
  return std::clamp(least * std::exp2(Seconds(overdue) / Seconds(kDoublingTime)),
                    std::max(least, line == kPipelines ? pipelines_weight_min_ : 0), most);
}

std::optional<InputQueue::Line> InputQueue::NextLine(bool has_read_at_once, Instant now) {
  std::optional<Line> next;
  for (const Line line : {kRanked, kShed, kPipelines, kBatches}) {
    virtual_times_[line] = std::max(virtual_times_[line], virtual_now_);
    const bool has_input = now >= ReadyAt(line) || (line == kRanked && has_read_at_once);
    if (has_input && (!next || virtual_times_[line] < virtual_times_[*next])) next = line;
  }
  return next;
}

void InputQueue::Charge(Line line, Duration took, double weight) {
  virtual_now_ = std::max(virtual_times_[line], virtual_now_);
  virtual_times_[line] = virtual_now_ + std::chrono::duration_cast<Duration>(
                                            std::clamp(took, kChargeMin, kChargeMax) / weight);
}

void InputQueue::Read(Line line, Instant now) {
  Waiting& waiting = WaitingIn(line);
  const Rank top{static_cast<uint32_t>(clock_.WallNow()) << (32 - kRotationMsBits)};
  const Instant until = now + Scheduler::kTurnBudget;
  do {
    const auto next = waiting.in_order.lower_bound(top);
    Reader* reader = (next == waiting.in_order.end() ? waiting.in_order.begin() : next)->second;
    if (line == kShed) reader = waiting.by_age.begin()->second;
    reader->is_refused_ = link_.IsLimited() && reader->class_ == WorkClass::kShort &&
                          now >= reader->by_age_->first + kRefusedAfter;
    Remove(*reader);
    reader->ReadInTurn(now - reader->queued_at_, now);
    reader->is_refused_ = false;
    now = clock_.Now();
  } while (line != kBatches && now < until && now >= ReadyAt(line));
}

void InputQueue::CountRequests(WorkClass work, uint64_t count, Duration put_off) {
  counts_.requests[static_cast<size_t>(work)] += count;
  if (work == WorkClass::kShort && put_off > kShedAfter) counts_.requests_shed += count;
}

Instant InputQueue::OldestInput() const {
  Instant oldest = Instant::max();
  for (const Waiting& waiting : waiting_) {
    if (!waiting.by_age.empty()) oldest = std::min(oldest, waiting.by_age.begin()->first);
  }
  return oldest;
}

}  // namespace gimbal
