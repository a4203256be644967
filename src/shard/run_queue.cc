#include "shard/run_queue.h"

#include <algorithm>
#include <utility>

namespace gimbal {

void RunQueue::Enqueue(Task& task, Lane lane) {
  if (task.lane_ != nullptr) return;
  Lines& lines = lanes_[static_cast<size_t>(lane)];
  const auto [entry, is_new] = lines.by_connection.try_emplace(task.connection_);
  if (is_new) entry->second = lines.in_order.insert(lines.in_order.end(), {task.connection_});
  task.lane_ = &lines;
  task.line_ = entry->second;
  task.place_ = task.line_->tasks.insert(task.line_->tasks.end(), &task);
}

void RunQueue::Remove(Task& task) {
  Lines* lines = std::exchange(task.lane_, nullptr);
  if (lines == nullptr) return;
  task.line_->tasks.erase(task.place_);
  if (!task.line_->tasks.empty()) return;
  lines->by_connection.erase(task.line_->connection);
  lines->in_order.erase(task.line_);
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
    expects_input_ = false;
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
  return (requests_ == requests_before_ && !expects_input_) || clock_.Now() >= costly_due_at_;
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
  Lines& lines = lanes_[static_cast<size_t>(lane)];
  while (!lines.in_order.empty() && !memory_.IsExceeded() && BeginSlice()) {
    Task* task = lines.in_order.front().tasks.front();
    lines.in_order.splice(lines.in_order.end(), lines.in_order, lines.in_order.begin());
    const void* const connection = task->connection_;
    const bool shares_its_slice = connection != task;
    while (true) {
      Remove(*task);
      serving_ = true;
      task->RunSlice();
      serving_ = false;
      // A slice that ran nothing still took time.
      Charge({});
      if (!shares_its_slice || SliceIsSpent() || memory_.IsExceeded()) break;
      const auto line = lines.by_connection.find(connection);
      if (line == lines.by_connection.end()) break;
      task = line->second->tasks.front();
    }
  }
}

}  // namespace gimbal
