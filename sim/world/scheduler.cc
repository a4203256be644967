#include "sim/world/scheduler.h"

#include <algorithm>

namespace gimbal::sim {

void Scheduler::At(Instant when, Task task) {
  if (free_tasks_.empty()) {
    free_tasks_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const uint32_t index = free_tasks_.back();
  free_tasks_.pop_back();
  tasks_[index] = std::move(task);
  queue_.push({std::max(when, now_), events_++, index});
}

bool Scheduler::Step(Instant limit) {
  if (queue_.empty() || queue_.top().when > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  const Due due = queue_.top();
  queue_.pop();
  now_ = due.when;
  Task task = std::move(tasks_[due.task]);
  free_tasks_.push_back(due.task);
  task();
  return true;
}

}  // namespace gimbal::sim
