#include "shard/run_queue.h"

#include <algorithm>
#include <utility>

namespace gimbal {

void RunQueue::Enqueue(Task& task, Lane lane) {
  if (task.lane_ != nullptr) return;
  task.lane_ = &lanes_[static_cast<size_t>(lane)];
  task.lane_->push_back(&task);
}

void RunQueue::Remove(Task& task) {
  if (task.lane_ != nullptr) std::erase(*std::exchange(task.lane_, nullptr), &task);
}

void RunQueue::BeginTurn() {
  if (std::exchange(input_was_shut_out_, false)) {
    // New input gets the time that it was owed in the last turn.
    costly_due_at_ = clock_.Now() + last_costly_time_;
    return;
  }
  Serve(Lane::kPipelines);
  Restart();
  if (Has(Lane::kCostly) && !memory_.IsExceeded() && CostlyIsDue()) {
    turns_given_to_ready_ = 0;
    serving_costly_ = true;
    Serve(Lane::kCostly);
    serving_costly_ = false;
    const Instant now = clock_.Now();
    last_costly_time_ = now - began_;
    costly_due_at_ = now + last_costly_time_;
    Restart();
  }
  requests_before_ = requests_;
  input_was_shut_out_ = memory_.IsExceeded();
}

bool RunQueue::CostlyIsDue() {
  // Woken writes go first, or a costly one would fill the log again each time that it had room.
  if (Has(Lane::kReady) && ++turns_given_to_ready_ <= kTurnsGivenToReadyMax) return false;
  return requests_ == requests_before_ || clock_.Now() >= costly_due_at_;
}

bool RunQueue::BeginSlice() {
  if (serving_) return true;
  if (began_ == Instant::max()) began_ = clock_.Now();
  slice_began_ = used_;
  return used_ < Scheduler::kTurnBudget;
}

void RunQueue::NoteTime(Instant now) { used_ = std::max(used_, now - began_); }

void RunQueue::Restart() {
  began_ = Instant::max();
  used_ = {};
}

void RunQueue::Serve(Lane lane) {
  std::deque<Task*>& tasks = lanes_[static_cast<size_t>(lane)];
  const void* served_last = nullptr;
  while (!tasks.empty() && !memory_.IsExceeded() && BeginSlice()) {
    Task& task = *tasks.front();
    tasks.pop_front();
    task.lane_ = nullptr;
    served_last = task.connection_;
    serving_ = true;
    task.RunSlice();
    serving_ = false;
    // A slice that ran nothing still took time.
    Charge({});
  }
  if (served_last == nullptr) return;
  std::stable_partition(tasks.begin(), tasks.end(),
                        [&](const Task* task) { return task->connection_ != served_last; });
}

}  // namespace gimbal
