#include "scheduler/scheduler.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace gimbal {
namespace {

// The load is an average over about this long, which is several turns of a busy shard.
constexpr Duration kLoadMemory = 2ms;
constexpr Duration kSteadyLoadMemory = 100ms;

// A few such shards fill a CPU that they share.
constexpr double kBusyLoad = 1.0 / 8;
constexpr Duration kBusyGapMax = 20ms;

// The links' tick grows as the spare time falls from the first to the second. With more, nothing
// needs the time that it would save. A write waits for two ticks at most.
// See journal/cheap-writes.md.
constexpr double kSpareForNoTick = 0.3;
constexpr double kSpareForTheWholeTick = 0.1;
constexpr Duration kLinkTickMax = 700us;

// The background's share of a shard that is not idle is one part in this many. A slice in a busy
// spell delays every request in the rest of the spell, so the share is small.
constexpr int kShareDivisor = 16;
// The share is collected only beyond this debt, so that a short busy spell passes undisturbed.
constexpr Duration kDebtMax = 250us;
// One turn runs slices for no longer than this, however much is owed.
constexpr Duration kBackgroundTimeMax = 50us;
// Every slice is charged at least this, so that tasks take turns even on a clock that stands still.
constexpr Duration kSliceTimeMin = 5us;

// The least shares of bulk data, so that every move and repair ends, and a last copy is soon not
// the last.
constexpr double kBulkShareMin = 1.0 / 32;
constexpr double kPressedShareMin = 1.0 / 8;

// A shard polls for this long after a request. From about a thousand requests a second it never
// sleeps, and one that is only monitored uses no CPU to speak of.
constexpr Duration kPollingTime = 3ms;

// With a core to itself a thread waits for a hundredth of the time at most; on a crowded machine,
// for 5 to 20%. One long wait, as when a process starts, shows in one interval only.
// See journal/crowded-machines.md.
constexpr Duration kCpuWaitInterval = 5ms;
constexpr int kCpuWaitShareDivisor = 25;
constexpr uint32_t kLatestIntervals = 0b111111;
constexpr int kIntervalsToBelieve = 3;
// A shard on a shared CPU only seems to have time, since others run while it sleeps. By the time
// that it waits for a quarter of it, the CPU is full. See journal/a-repair-yields.md.
constexpr double kWeightOfWaiting = 3;
constexpr int kIntervalsAveraged = 4;
// Waits are noted only while there are requests, and without those nothing needs the time.
constexpr Duration kWaitingHoldsFor = 50ms;
// Finding out again slows some 20 ms of requests, which must stay well under a hundredth of them.
constexpr Duration kPollAgainAfter = 10s;
// Shorter, since a move is ten times as slow meanwhile.
constexpr Duration kCrowdedFor = 2s;

}  // namespace

Scheduler::Scheduler(const Clock& clock, BusyPoll busy_poll)
    : clock_(clock),
      busy_poll_(busy_poll),
      now_(clock.Now()),
      load_estimated_at_(now_),
      cpu_wait_noted_at_(now_) {}

void Scheduler::Add(Task task) { tasks_.push_back({std::move(task), virtual_time_}); }

void Scheduler::BeginTurn(std::optional<Instant> input_found_at) {
  input_found_at_ = input_found_at;
}

void Scheduler::EndForeground(Instant now, bool served) {
  // One wait's input may take several turns, and their slices are not part of it.
  const Duration took = now - std::max(input_found_at_.value_or(now), now_);
  now_ = now;
  if (served) served_at_ = now;
  busy_time_ += took;
  debt_ = std::min(debt_ + took / kShareDivisor, 2 * kDebtMax);

  const Duration passed = now - std::exchange(load_estimated_at_, now);
  if (passed <= Duration{}) return;
  const auto average = [&](double& load, Duration memory) {
    const double weight = std::min(Seconds(passed) / Seconds(memory), 1.0);
    load += weight * (Seconds(took) / Seconds(passed) - load);
  };
  average(load_, kLoadMemory);
  average(steady_load_, kSteadyLoadMemory);
  bulk_excess_ =
      std::max(bulk_excess_ - std::chrono::ceil<Duration>(passed * BulkShare()), -kDebtMax);
}

bool Scheduler::HasRequests() const { return now_ < served_at_ + kPollingTime; }

bool Scheduler::IsBusyWithRequests() const {
  return steady_load_ > kBusyLoad && now_ < served_at_ + kBusyGapMax;
}

// Others need some of what a shard leaves of a crowded CPU.
double Scheduler::SpareAt(double load) const {
  return std::max(1 - load, 0.0) / (IsCrowded() ? 2 : 1);
}

double Scheduler::BulkShare() const {
  const double spare = SpareAt(load_);
  if (is_bulk_pressed_) return std::max(spare, kPressedShareMin);
  const double waiting = now_ < cpu_wait_noted_at_ + kWaitingHoldsFor ? waiting_ : 0;
  const double idle = std::clamp(1 - load_ - kWeightOfWaiting * waiting, 0.0, spare);
  return std::max(idle * idle, kBulkShareMin);
}

Instant Scheduler::NextDeadline() const {
  const auto waits = [](const Entry& entry) {
    return entry.task.IsBulk() && entry.task.has_work();
  };
  if (bulk_excess_ <= Duration{} || std::ranges::none_of(tasks_, waits)) return Instant::max();
  return load_estimated_at_ + std::chrono::ceil<Duration>(bulk_excess_ / BulkShare());
}

bool Scheduler::MayRun(const Task& task) const {
  return task.has_work() &&
         (bulk_excess_ <= Duration{} || !task.IsBulk() || (task.is_urgent && task.is_urgent()));
}

std::optional<Duration> Scheduler::RunBackground() {
  const Instant began = now_;
  Duration charged{};
  bool has_time = !input_found_at_ || debt_ > kDebtMax;
  do {
    Entry* entry = NextTask(!has_time);
    if (entry == nullptr) {
      if (has_time && bulk_excess_ <= Duration{}) debt_ = {};
      break;
    }
    const bool is_bulk = entry->task.IsBulk();
    entry->task.run_slice();
    const Instant before = std::exchange(now_, clock_.Now());
    const Duration took = std::max(now_ - before, kSliceTimeMin);
    virtual_time_ = std::max(entry->virtual_time, virtual_time_);
    entry->virtual_time = virtual_time_ + took / entry->task.shares;
    debt_ = std::max(debt_ - took, Duration{});
    // A longer slice has lost its CPU meanwhile.
    if (is_bulk) bulk_excess_ = std::min(bulk_excess_ + (now_ - before), kDebtMax);
    charged += took;
    has_time = debt_ > kDebtMax;
  } while (has_time && charged < kBackgroundTimeMax);
  if (charged == Duration{}) return std::nullopt;
  return now_ - began;
}

Scheduler::Entry* Scheduler::NextTask(bool only_urgent) {
  Entry* next = nullptr;
  for (Entry& entry : tasks_) {
    const Task& task = entry.task;
    const bool is_ready = only_urgent ? task.is_urgent && task.is_urgent() : MayRun(task);
    if (is_ready && (next == nullptr || entry.virtual_time < next->virtual_time)) next = &entry;
  }
  return next;
}

Duration Scheduler::LinkTick() const {
  const double share =
      (kSpareForNoTick - SpareAt(steady_load_)) / (kSpareForNoTick - kSpareForTheWholeTick);
  return std::chrono::duration_cast<Duration>(kLinkTickMax * std::clamp(share, 0.0, 1.0));
}

bool Scheduler::HasWork() const {
  return std::ranges::any_of(tasks_, [this](const Entry& entry) { return MayRun(entry.task); });
}

bool Scheduler::IsPolling() const {
  if (busy_poll_ != BusyPoll::kAuto) return busy_poll_ == BusyPoll::kOn;
  return HasRequests() && !IsCpuContended();
}

bool Scheduler::SharesItsCpu() const {
  return now_ < cpu_wait_noted_at_ + kWaitingHoldsFor && waiting_ > 1.0 / kCpuWaitShareDivisor;
}

bool Scheduler::WantsCpuWait() const {
  return busy_poll_ != BusyPoll::kOn && HasRequests() &&
         now_ >= cpu_wait_noted_at_ + kCpuWaitInterval;
}

void Scheduler::NoteCpuWait(Duration total) {
  const Duration interval = now_ - std::exchange(cpu_wait_noted_at_, now_);
  const Duration wait = total - std::exchange(cpu_wait_, total);
  waiting_ += (std::min(Seconds(wait) / Seconds(interval), 1.0) - waiting_) / kIntervalsAveraged;
  if (busy_poll_ != BusyPoll::kAuto) return;
  const bool waited = wait > interval / kCpuWaitShareDivisor;
  waited_in_ = (waited_in_ << 1 | (waited ? 1 : 0)) & kLatestIntervals;
  if (std::popcount(waited_in_) < kIntervalsToBelieve) return;
  waited_in_ = 0;
  if (IsCpuContended()) {
    crowded_until_ = now_ + kCrowdedFor;
  } else {
    contended_until_ = now_ + kPollAgainAfter;
  }
}

}  // namespace gimbal
