#include "store/paging/pager.h"

#include <algorithm>
#include <ctime>
#include <utility>

#include "store/paging/background_thread.h"

namespace gimbal {
namespace {

// At rest a region's reserve is a small share of its size.
constexpr size_t kRestingShare = 8;
constexpr size_t kRestingBytesMin = 64 * kKiB;
constexpr size_t kRestingBytesMax = 4 * kMiB;
constexpr Duration kRestingTick = 1s;

// On top of that it holds what it grew by in the last few ticks.
constexpr Duration kTick = 10ms;
constexpr size_t kGrowthBytesMax = 32 * kMiB;

// And, for a while after Warm() was asked, twice the most that a shard has in flight, and a margin
// for what requests store meanwhile.
constexpr size_t kMarginBytes = 2 * kMiB;
constexpr size_t kBulkBytes = 12 * kMiB;
constexpr auto kBulkLinger = 500ms;
// With less than this ready, a few slow faults would hold the data up.
constexpr size_t kBulkLeadMin = 2 * kBulkBytes;
// On a core of its own it looks this often meanwhile, and is not woken: on a virtual machine that
// can cost a shard milliseconds. See journal/bugs/bug-p99-rises-in-a-move.md.
constexpr Duration kPollInterval = 2ms;

// On a machine with no idle core, waiting for this thread would stop a move for good.
constexpr auto kColdMax = 100ms;

// Each release interrupts every core that runs a shard, to flush its TLB. So they are far apart,
// unless the budget needs the pages.
constexpr Duration kReleasePause = 20ms;
constexpr Duration kUrgentReleasePause = 400us;

// Joining small pages stops whoever touches them for half a millisecond. It fails if the machine
// has no huge page free, after a search that is worth repeating only now and then.
constexpr Duration kJoinPause = 2ms;
constexpr Duration kJoinPauseAfterFailure = 1s;

}  // namespace

Pager::Pager(const RegionList& regions, size_t helpers, PagerOptions options,
             std::function<size_t()> unused_bytes, std::function<void()> on_tick)
    : regions_(regions),
      options_(options),
      unused_bytes_(std::move(unused_bytes)),
      on_tick_(std::move(on_tick)),
      crew_(helpers) {
  sem_init(&wakeup_, 0, 0);
  thread_ = std::thread([this] { Run(); });
}

Pager::~Pager() {
  stopping_ = true;
  sem_post(&wakeup_);
  thread_.join();
  sem_destroy(&wakeup_);
}

void Pager::OnTopMoved(const Region& region) {
  const size_t low_water = std::max(region.Reserve(), kRestingBytesMin) / 4 * 3;
  const bool releases_at_once = options_.keeps_freed_for == Duration{};
  if (region.BytesAhead() < low_water || (releases_at_once && region.SurplusBytes() > 0)) Wake();
}

bool Pager::Warm(Region& region, size_t bytes, size_t bytes_to_come) {
  region.ExpectBulk(bytes_to_come);
  const size_t needed = std::min({kMarginBytes + bytes + bytes / 2, kBulkBytes, ReserveMax() / 2});
  if (region.BytesAhead() >= needed) return true;
  Wake();
  const Time now = std::chrono::steady_clock::now();
  Time since{};
  return !cold_since_.compare_exchange_strong(since, now) && now - since > kColdMax;
}

void Pager::Wake() {
  if (!polls_ && !woken_ && !woken_.exchange(true)) sem_post(&wakeup_);
}

void Pager::Run() {
  BecomeBackgroundThread("pager");
  while (!stopping_) {
    woken_ = false;
    const Time now = std::chrono::steady_clock::now();
    cold_since_ = Time{};
    const bool demand = SizeReserves(now);
    const bool polls = options_.has_own_cpu && ExpectsBulkData(now);
    // A call to Wake() may have been passed over just before it stops polling.
    const bool looks_soon = polls_.exchange(polls) || polls;
    const bool keeps = KeepFreedPages(now);
    const PageSize::Need need = NeedOfBulkData(now);
    bool faulted = false;
    bool has_surplus = false;
    regions_.ForEach([&](Region& region) {
      if (now >= next_release_ && region.ReleaseStep()) {
        next_release_ =
            std::chrono::steady_clock::now() + (keeps ? kReleasePause : kUrgentReleasePause);
      }
      has_surplus |= region.SurplusBytes() > 0;
      faulted |= page_size_.Fault(need, [&] { return region.FaultStep(crew_); });
    });
    if (faulted) continue;
    Duration pause = has_surplus ? next_release_ - now : demand ? kTick : kRestingTick;
    if (!ExpectsBulkData(now)) pause = std::min(pause, JoinSmallPages(now));
    Sleep(looks_soon ? std::min(pause, kPollInterval) : pause);
  }
}

Duration Pager::JoinSmallPages(Time now) {
  if (now < next_join_) return next_join_ - now;
  Duration pause = kRestingTick;
  regions_.ForEach([&](Region& region) {
    if (!region.HasSmallPages()) return;
    pause = std::min(pause, region.JoinStep() ? kJoinPause : kJoinPauseAfterFailure);
    next_join_ = std::chrono::steady_clock::now() + pause;
  });
  return pause;
}

bool Pager::ExpectsBulkData(Time now) const {
  return std::ranges::any_of(demands_,
                             [&](const auto& each) { return now < each.second.bulk_until; });
}

PageSize::Need Pager::NeedOfBulkData(Time now) const {
  PageSize::Need need = PageSize::Need::kNothing;
  for (const auto& [region, demand] : demands_) {
    if (now >= demand.bulk_until) continue;
    if (!options_.has_own_cpu) return PageSize::Need::kShortFaults;
    if (region->BytesAhead() < kBulkLeadMin) need = PageSize::Need::kSpeed;
  }
  return need;
}

bool Pager::KeepFreedPages(Time now) {
  const bool period_ends = now >= next_period_;
  if (period_ends) next_period_ = now + options_.keeps_freed_for;
  size_t ahead = 0;
  regions_.ForEach([&](const Region& region) { ahead += region.BytesAhead(); });
  // Clients' buffers may take a third of the unused budget at any moment.
  const bool keeps = options_.keeps_freed_for > Duration{} && ahead <= unused_bytes_() / 2;
  regions_.ForEach([&](Region& region) {
    Demand& demand = demands_[&region];
    if (period_ends) demand.earlier_peak = std::exchange(demand.peak, demand.top);
    // What was made ready for bulk data is kept for as long as any comes.
    const bool keeps_ready = options_.has_own_cpu && now < demand.bulk_until;
    demand.peak = std::max(demand.peak, demand.top + (keeps_ready ? region.BytesAhead() : 0));
    region.SetKept(keeps ? std::max(demand.peak, demand.earlier_peak) : 0);
  });
  return keeps;
}

void Pager::Sleep(Duration limit) {
  const timespec deadline = ToTimespec(std::chrono::steady_clock::now().time_since_epoch() + limit);
  sem_clockwait(&wakeup_, CLOCK_MONOTONIC, &deadline);
}

bool Pager::SizeReserves(Time now) {
  const bool tick = now >= next_tick_;
  if (tick) {
    next_tick_ = now + kTick;
    on_tick_();
  }
  bool raised = false;
  regions_.ForEach([&](Region& region) {
    Demand& demand = demands_[&region];
    const size_t top = region.Top();
    if (tick) demand.growth = demand.growth / 4 * 3;
    demand.growth = std::min(kGrowthBytesMax, demand.growth + top - std::min(top, demand.top));
    demand.top = top;
    if (const size_t expected_top = region.TakeExpectedTop()) {
      demand.expected_top = expected_top;
      demand.bulk_until = now + kBulkLinger;
    }
    const size_t bulk = BulkReserve(demand, now);
    const size_t resting = std::clamp(top / kRestingShare, kRestingBytesMin, kRestingBytesMax);
    region.SetReserve(std::min(ReserveMax(), resting + demand.growth + bulk));
    raised |= demand.growth + bulk > kRestingBytesMin;
  });
  return raised;
}

// On a core of its own it goes ahead into all that is still to come. The pauses of a move, and the
// time before it, then pay for its bursts.
size_t Pager::BulkReserve(const Demand& demand, Time now) const {
  if (now >= demand.bulk_until) return 0;
  const size_t to_come = demand.expected_top - std::min(demand.expected_top, demand.top);
  return options_.has_own_cpu ? std::max(to_come, kBulkBytes) : kBulkBytes;
}

// A region may keep twice its reserve, and all of them together must stay within the budget.
size_t Pager::ReserveMax() const {
  return unused_bytes_() / (2 * std::max<size_t>(regions_.Size(), 1));
}

}  // namespace gimbal
