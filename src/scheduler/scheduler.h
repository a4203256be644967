#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/time.h"

namespace gimbal {

// Whether a shard with nothing to do keeps polling its sockets instead of sleeping.
enum class BusyPoll : uint8_t {
  // While it has requests, unless it has to compete for its CPU.
  kAuto,
  kOn,
  kOff,
};

// Decides how one shard's thread spends its time. It does no I/O, so the server and the simulator
// run the same policy. See journal/one-scheduler.md.
//
// A turn has a foreground, in which the shard runs whatever input has arrived and sends the
// results, and then perhaps a slice of background work. A turn without input is idle. From the
// lengths of the foregrounds the scheduler keeps one estimate of load, and four rules use it:
//
// - Background work runs in idle turns, where it delays a request by the rest of one slice at most.
//   A shard that is never idle still gives it a small share of the time, so that it always ends.
// - Bulk data gets only a part of the spare time, and the less there is the smaller a part. That is
//   all that paces a move through a shard. See journal/pace-by-spare-time.md.
// - A busy shard gathers output that expects more to follow, since a send costs as much as several
//   requests.
// - A shard that has requests polls, since waking a thread is most of a short request's time.
class Scheduler {
 public:
  // How long a turn reads new input, and how long one connection runs before it yields. That is
  // enough to gather a batch, and does not keep the writes in it or the shard's peers waiting long.
  static constexpr Duration kTurnBudget = 200us;

  // A kind of background work, which comes in slices of some tens of microseconds.
  struct Task {
    // Tasks that all have work divide the background's time in proportion to this.
    int shares = 1;
    std::function<bool()> has_work;
    std::function<void()> run_slice;
    // Optional. While it is true the task gets a slice in every turn, idle or not.
    std::function<bool()> is_urgent;
    // Optional. While it is true and the task is not urgent, it runs only within BulkShare().
    std::function<bool()> is_bulk;

    bool IsBulk() const { return is_bulk && is_bulk(); }
  };

  Scheduler(const Clock& clock, BusyPoll busy_poll);

  void Add(Task task);

  // A turn makes these three calls, in this order. `input_found_at` is when the thread began to
  // handle the turn's input, and nothing in an idle turn.
  void BeginTurn(std::optional<Instant> input_found_at);
  // `served` says whether the turn worked for a client, directly or for a peer that did.
  void EndForeground(Instant now, bool served);
  // Returns how long it worked, or nothing if it did not.
  std::optional<Duration> RunBackground();

  // Whether this turn should keep back output that expects more to follow. The caller bounds how
  // long it keeps any one message.
  bool GathersOutput() const { return input_found_at_.has_value() && load_ > kGatheringLoad; }
  // How long a link should gather the entries that are in no hurry, even through idle turns. It is
  // zero while the shard has time to spare, and then grows with the load.
  Duration LinkTick() const;

  // It has worked for a client in the last few milliseconds.
  bool HasRequests() const;
  // Requests keep coming, and have lately taken a fair part of its time.
  bool IsBusyWithRequests() const;

  // Whether the next turn should begin at once, rather than wait for input or a deadline.
  bool StaysAwake() const { return IsPolling() || HasWork(); }
  bool HasWork() const;
  bool IsPolling() const;
  // When bulk work that has used its share up may go on.
  Instant NextDeadline() const;

  // The share of the thread's time that bulk tasks may take together. It never reaches 0. While
  // they are pressed, as by a tablet that has only one copy, it is all the spare time.
  double BulkShare() const;
  void SetBulkPressed(bool is_pressed) { is_bulk_pressed_ = is_pressed; }

  // When this is true, the caller should pass NoteCpuWait() the total time that the thread has ever
  // spent ready to run but waiting for a CPU.
  bool WantsCpuWait() const;
  void NoteCpuWait(Duration total);
  // Polling has stopped for a while, because it was taking a CPU that others needed.
  bool IsCpuContended() const { return now_ < contended_until_; }
  // The thread has lately waited for its CPU even though it did not poll, so no core is spare.
  bool IsCrowded() const { return now_ < crowded_until_; }
  // The same of the last few intervals only, and whether or not it may poll.
  bool SharesItsCpu() const;

  // The share of the last few milliseconds that went on foregrounds, from 0 to 1.
  double load() const { return load_; }
  // The sum of all foregrounds, whose growth gives the load over any longer period.
  Duration busy_time() const { return busy_time_; }

 private:
  struct Entry {
    Task task;
    // The time that it has had, divided by its shares. The task with the least goes next.
    Duration virtual_time{};
  };

  // Above this load, turns lengthen steeply with whatever is added to them. Below it, gathering
  // only delays writes. See journal/gathering-entries.md.
  static constexpr double kGatheringLoad = 2.0 / 3;

  double SpareAt(double load) const;
  bool MayRun(const Task& task) const;
  Entry* NextTask(bool only_urgent);

  const Clock& clock_;
  const BusyPoll busy_poll_;

  // The end of the last foreground or slice.
  Instant now_;
  std::optional<Instant> input_found_at_;
  double load_ = 0;
  double steady_load_ = 0;
  Instant load_estimated_at_;
  Duration busy_time_{};

  std::vector<Entry> tasks_;
  // That of the task that ran last. A task that had no work for a while starts again from here.
  Duration virtual_time_{};
  // What busy turns owe to the background.
  Duration debt_{};
  // What bulk slices have taken beyond their share. They wait while it is positive.
  Duration bulk_excess_{};
  bool is_bulk_pressed_ = false;

  Instant served_at_ = Instant::min();
  Instant contended_until_ = Instant::min();
  Instant crowded_until_ = Instant::min();
  Instant cpu_wait_noted_at_;
  Duration cpu_wait_{};
  // The share of the last few intervals in which it waited for a CPU.
  double waiting_ = 0;
  // A bit for each of the latest intervals, set if the thread waited for a CPU during it.
  uint32_t waited_in_ = 0;
};

}  // namespace gimbal
