#include "store/paging/pager.h"

#include <algorithm>
#include <ctime>
#include <utility>

#include "store/paging/idle_thread.h"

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

// On a machine with no idle core, waiting for this thread would stop a move for good.
constexpr auto kColdMax = 100ms;

// Each release interrupts every core that runs a shard, to flush its TLB.
constexpr auto kReleasePause = 400us;

}  // namespace

Pager::Pager(const RegionList& regions, size_t helpers, bool has_own_cpu,
             std::function<size_t()> unused_bytes, std::function<void()> on_tick)
    : regions_(regions),
      has_own_cpu_(has_own_cpu),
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
  if (region.BytesAhead() < low_water || region.SurplusBytes() > 0) Wake();
}

bool Pager::Warm(size_t bytes) {
  if (!bulk_asked_) bulk_asked_ = true;
  const size_t needed = std::min({kMarginBytes + bytes + bytes / 2, kBulkBytes, ReserveMax() / 2});
  bool warm = true;
  regions_.ForEach([&](const Region& region) { warm &= region.BytesAhead() >= needed; });
  if (warm) return true;
  Wake();
  const Time now = std::chrono::steady_clock::now();
  Time since{};
  return !cold_since_.compare_exchange_strong(since, now) && now - since > kColdMax;
}

void Pager::Wake() {
  if (!woken_ && !woken_.exchange(true)) sem_post(&wakeup_);
}

void Pager::Run() {
  BecomeIdleThread("pager");
  while (!stopping_) {
    woken_ = false;
    cold_since_ = Time{};
    const bool demand = SizeReserves();
    const bool shards_would_wait = !has_own_cpu_ && std::chrono::steady_clock::now() < bulk_until_;
    bool released = false;
    bool faulted = false;
    regions_.ForEach([&](Region& region) {
      released = released || region.ReleaseStep();
      faulted |= page_size_.Fault(shards_would_wait, [&] { return region.FaultStep(crew_); });
    });
    if (faulted) continue;
    if (released) {
      std::this_thread::sleep_for(kReleasePause);
    } else {
      Sleep(demand ? kTick : kRestingTick);
    }
  }
}

void Pager::Sleep(Duration limit) {
  const timespec deadline = ToTimespec(std::chrono::steady_clock::now().time_since_epoch() + limit);
  sem_clockwait(&wakeup_, CLOCK_MONOTONIC, &deadline);
}

bool Pager::SizeReserves() {
  const Time now = std::chrono::steady_clock::now();
  const bool tick = now >= next_tick_;
  if (tick) {
    next_tick_ = now + kTick;
    on_tick_();
  }
  if (bulk_asked_.exchange(false)) bulk_until_ = now + kBulkLinger;
  const size_t bulk = now < bulk_until_ ? kBulkBytes : 0;
  bool raised = false;
  regions_.ForEach([&](Region& region) {
    Demand& demand = demands_[&region];
    const size_t top = region.Top();
    if (tick) demand.growth = demand.growth / 4 * 3;
    demand.growth = std::min(kGrowthBytesMax, demand.growth + top - std::min(top, demand.top));
    demand.top = top;
    const size_t resting = std::clamp(top / kRestingShare, kRestingBytesMin, kRestingBytesMax);
    region.SetReserve(std::min(ReserveMax(), resting + demand.growth + bulk));
    raised |= demand.growth + bulk > kRestingBytesMin;
  });
  return raised;
}

// A region may keep twice its reserve, and all of them together must stay within the budget.
size_t Pager::ReserveMax() const {
  return unused_bytes_() / (2 * std::max<size_t>(regions_.Size(), 1));
}

}  // namespace gimbal
