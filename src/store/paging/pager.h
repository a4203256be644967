#pragma once

#include <absl/container/flat_hash_map.h>
#include <semaphore.h>

#include <atomic>
#include <chrono>
#include <cstddef>
#include <functional>
#include <thread>

#include "base/time.h"
#include "store/paging/crew.h"
#include "store/paging/page_size.h"
#include "store/paging/pager_options.h"
#include "store/paging/region_list.h"

namespace gimbal {

// The thread that takes page faults, and gives pages back, on behalf of the shards. It gives way
// to them all the time, so it shares no lock with them: should it fall behind, they
// take their own faults. It sleeps while nothing changes. See journal/faulting-and-freeing.md.
class Pager {
 public:
  // `unused_bytes` tells how much of the budget is left for reserves. `on_tick` is called on the
  // pager's thread: every few milliseconds while memory grows, and otherwise every second.
  Pager(const RegionList& regions, size_t helpers, PagerOptions options,
        std::function<size_t()> unused_bytes, std::function<void()> on_tick);
  ~Pager();

  void OnTopMoved(const Region& region);

  // See Store::Warm().
  bool Warm(Region& region, size_t bytes, size_t bytes_to_come);

 private:
  using Time = std::chrono::steady_clock::time_point;

  struct Demand {
    size_t top = 0;
    size_t growth = 0;  // A sum that decays with each tick.
    Time bulk_until;
    size_t expected_top = 0;
    // The highest tops in this period of keeping, and in the one before.
    size_t peak = 0;
    size_t earlier_peak = 0;
  };

  void Wake();
  void Run();
  void Sleep(Duration limit);
  // Returns whether any reserve is still raised by recent demand.
  bool SizeReserves(Time now);
  size_t BulkReserve(const Demand& demand, Time now) const;
  size_t ReserveMax() const;
  // Returns whether the budget has room for the pages that were freed lately.
  bool KeepFreedPages(Time now);
  // Returns how long until it has more to do.
  Duration JoinSmallPages(Time now);
  bool ExpectsBulkData(Time now) const;
  PageSize::Need NeedOfBulkData(Time now) const;

  const RegionList& regions_;
  const PagerOptions options_;
  std::function<size_t()> unused_bytes_;
  std::function<void()> on_tick_;
  sem_t wakeup_{};
  std::atomic<bool> woken_ = false;
  // It will look again soon by itself.
  std::atomic<bool> polls_ = false;
  std::atomic<bool> stopping_ = false;
  std::atomic<Time> cold_since_ = Time{};

  // The thread's own.
  absl::flat_hash_map<const Region*, Demand> demands_;
  Crew crew_;
  PageSize page_size_;
  Time next_tick_;
  Time next_period_;
  Time next_release_;
  Time next_join_;

  std::thread thread_;
};

}  // namespace gimbal
