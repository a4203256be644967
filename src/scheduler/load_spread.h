#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"

namespace gimbal {

// Evens out the load of a server's or a gateway's threads. Nothing tells at first how busy a
// connection will be, so a thread later gives some of its own away. Any thread may use it.
class LoadSpread {
 public:
  // Each thread reports this often. Loads are keys in that time.
  static constexpr Duration kInterval = 250ms;

  explicit LoadSpread(size_t threads) : threads_(threads) {}

  void Report(size_t thread, uint64_t load, bool has_room) {
    const std::lock_guard lock(mutex_);
    threads_[thread] = {load, has_room};
  }

  // The thread that should take one of `from`'s connections, with that load. The move counts as
  // made. It narrows their gap without turning it round, so no connection goes back and forth.
  std::optional<size_t> Place(size_t from, uint64_t load) {
    const std::lock_guard lock(mutex_);
    Thread& own = threads_[from];
    const auto idlest = std::ranges::min_element(
        threads_, {}, [](const Thread& one) { return one.has_room ? one.load : UINT64_MAX; });
    if (load == 0 || !idlest->has_room || own.load < kLoadWorthMoving ||
        idlest->load > own.load / 4 * 3 || idlest->load + 2 * load > own.load) {
      return std::nullopt;
    }
    own.load -= load;
    idlest->load += load;
    return idlest - threads_.begin();
  }

  // Place() for each of `from`'s connections, the busiest first. `give` takes one and its thread.
  template <typename Connection, typename Give>
  void PlaceAll(size_t from, std::vector<std::pair<uint64_t, Connection*>> loads, Give give) {
    std::ranges::sort(loads, std::greater());
    for (const auto& [load, connection] : loads) {
      if (const std::optional<size_t> to = Place(from, load)) give(*connection, *to);
    }
  }

 private:
  // About a hundredth of what a thread can carry.
  static constexpr uint64_t kLoadWorthMoving = 1000;

  struct Thread {
    uint64_t load = 0;
    // For more connections.
    bool has_room = false;
  };

  std::mutex mutex_;
  std::vector<Thread> threads_;
};

}  // namespace gimbal
