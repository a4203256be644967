#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <queue>
#include <vector>

#include "base/time.h"

namespace gimbal::sim {

using Task = absl::AnyInvocable<void()>;

// True time, which no simulated process can read, and everything that is due to happen in it.
class Scheduler {
 public:
  Instant now() const { return now_; }
  uint64_t events() const { return events_; }

  // Tasks due at the same moment run in the order given.
  void At(Instant when, Task task);
  void After(Duration delay, Task task) { At(now_ + delay, std::move(task)); }

  // Runs the next task if it is due by `limit`. Otherwise moves to `limit`, and returns false.
  bool Step(Instant limit);

 private:
  struct Due {
    Instant when;
    uint64_t order;
    uint32_t task;

    bool operator<(const Due& other) const {
      return when != other.when ? when > other.when : order > other.order;
    }
  };

  Instant now_{};
  uint64_t events_ = 0;
  std::priority_queue<Due> queue_;
  // Apart from the queue, so that sifting it moves little.
  std::vector<Task> tasks_;
  std::vector<uint32_t> free_tasks_;
};

}  // namespace gimbal::sim
