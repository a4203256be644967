#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <list>

#include "base/time.h"
#include "scheduler/scheduler.h"
#include "shard/client_memory.h"
#include "tablet/work_meter.h"

namespace gimbal {

// Shares a shard's time among its connections. See journal/one-meter-one-budget.md.
//
// A connection runs requests for a slice of at most kTurnBudget, and then yields. New input is run
// as it arrives, and each of the four lanes is served in order; each of those five begins slices
// for at most kTurnBudget in a turn. A request that alone needs more is stopped by its meter, and
// run again from the lane of costly requests. So a turn has at most one costly request, however
// many connections send them, and they get at most half of the time while anything else is waiting.
//
// Time is counted as the requests' estimates or by the clock, whichever is more.
class RunQueue {
 public:
  enum class Lane : uint8_t {
    // Held requests that were woken, and input that arrived when the turn's budget was spent.
    kReady,
    // Connections that have used up a slice, and have more to run.
    kPipelines,
    kCostly,
    // Connections whose request has timed out. The rest of their input has waited as long, and has
    // no time left to wait behind newcomers.
    kOverdue,
  };

  class Task;

 private:
  // One connection's tasks in one lane, in order of arrival. It is never empty.
  struct Line {
    const void* connection = nullptr;
    std::list<Task*> tasks;
  };
  // A lane may have tens of thousands of tasks, so nothing that is done to it looks at them all.
  struct Lines {
    // In the order in which they are served, one task each.
    std::list<Line> in_order;
    absl::flat_hash_map<const void*, std::list<Line>::iterator> by_connection;
  };

 public:
  // It is in at most one lane, and must be removed before it is destroyed.
  class Task {
   public:
    virtual ~Task() = default;
    // Runs requests until it has none or SliceIsSpent().
    virtual void RunSlice() = 0;

   protected:
    // The tasks that work for one connection together get the slices that one task would.
    void ShareTurnsWith(const void* connection) { connection_ = connection; }

   private:
    friend class RunQueue;
    const void* connection_ = this;
    Lines* lane_ = nullptr;
    // These two hold only while it is in a lane.
    std::list<Line>::iterator line_;
    std::list<Task*>::iterator place_;
  };

  // It serves no lane while `memory` is exceeded.
  RunQueue(const Clock& clock, const ClientMemory& memory) : clock_(clock), memory_(memory) {}

  // Does nothing if the task is in a lane already.
  void Enqueue(Task& task, Lane lane);
  void Remove(Task& task);
  bool Has(Lane lane) const { return !lanes_[static_cast<size_t>(lane)].in_order.empty(); }
  bool HasAny() const {
    return Has(Lane::kReady) || Has(Lane::kPipelines) || Has(Lane::kCostly) || Has(Lane::kOverdue);
  }

  // Serves the pipelines and the costly requests. That comes before the shard looks for new input,
  // so that what arrives during a costly request is answered before the next one runs. If they
  // leave no memory for new input, they are left out of the next turn.
  void BeginTurn();
  // Serves the overdue lane and then the ready one. It calls `flush` after each pass over the
  // latter, since that can wake more requests.
  template <typename Flush>
  void EndTurn(Flush flush) {
    Restart();
    Serve(Lane::kOverdue);
    Restart();
    do {
      Serve(Lane::kReady);
      flush();
    } while (Has(Lane::kReady) && used_ < Scheduler::kTurnBudget && !memory_.IsExceeded());
    Restart();
  }

  // For new input, unless it is offered inside RunSlice(). False if the turn's budget is spent.
  bool BeginSlice();
  // The same, for input that comes from no connection of this shard, and so passes no other check.
  bool MayBeginSlice() { return !memory_.IsExceeded() && BeginSlice(); }
  bool SliceIsSpent() const { return used_ - slice_began_ >= Scheduler::kTurnBudget; }
  // What a request that is run now may use.
  WorkBudget RequestBudget() const {
    if (!serving_costly_) return {.time = Scheduler::kTurnBudget};
    return {.reply_bytes = std::min(kReplyBytesMax, memory_.BurstBytesMax())};
  }
  bool IsServing() const { return serving_; }
  bool IsServingCostly() const { return serving_costly_; }

  // A connection has sent so much that more is likely to be in its socket. A turn without requests
  // then does not show that nothing waits, so the next costly request is not brought forward.
  void ExpectMoreInput() { expects_input_ = true; }

  // For each request that was run, whatever became of it.
  void Charge(Duration estimate) {
    used_ += kWorkPerRequest + estimate;
    if (++requests_ % kRequestsPerLook == 0) NoteTime(clock_.Now());
  }
  // For a caller that has read the clock anyway.
  void NoteTime(Instant now);

 private:
  // To parse and route it.
  static constexpr Duration kWorkPerRequest = 100ns;
  static constexpr uint64_t kRequestsPerLook = 8;
  // A ready lane that never empties must not starve the costly one.
  static constexpr uint64_t kTurnsGivenToReadyMax = 16;

  bool CostlyIsDue();
  void Restart();
  void Serve(Lane lane);

  const Clock& clock_;
  const ClientMemory& memory_;
  // Each has at most one entry for each connection, and for each request that is held.
  std::array<Lines, 4> lanes_;
  // Of the present budget; the clock is not read until its first slice begins.
  Instant began_ = Instant::max();
  Duration used_{};
  Duration slice_began_{};
  bool serving_ = false;
  bool serving_costly_ = false;
  uint64_t requests_ = 0;
  // The count when costly requests last had their chance.
  uint64_t requests_before_ = 0;
  // Until then the next costly request waits for a turn in which nothing else ran.
  Instant costly_due_at_;
  Duration last_costly_time_{};
  // The last BeginTurn() ended with the clients' memory exceeded, so that turn read no input.
  bool input_was_shut_out_ = false;
  // Since the last costly request.
  uint64_t turns_given_to_ready_ = 0;
  bool expects_input_ = false;
};

}  // namespace gimbal
