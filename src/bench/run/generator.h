#pragma once

#include <absl/status/status.h>

#include <atomic>
#include <bitset>
#include <deque>
#include <stop_token>

#include "bench/run/caller.h"
#include "bench/run/outage_meter.h"
#include "bench/run/plan.h"
#include "bench/run/samples.h"
#include "bench/workload/answer_checker.h"
#include "client/net/reactor.h"
#include "client/object_pool.h"

namespace gimbal::bench {

// One thread's share of the traffic. Latency counts from when a request was due, so a server that
// stalls is charged for every request that it kept waiting.
class Generator {
 public:
  Generator(const Plan& plan, size_t thread, AnswerChecker& checker);

  absl::Status Connect();
  // `start` is second 0 of the workload. Returns once all that it sent has finished.
  void Run(Instant start, const std::atomic<double>& rate, const std::stop_token& stop);

  SampleMailbox& mailbox() { return mailbox_; }
  const client::SlotRoutes* routes() const { return senders_.front().caller->routes(); }

 private:
  struct Sender {
    std::unique_ptr<Caller> caller;
    client::Counters reported;
  };

  // Requests that are due together: an auction, a batch, or one alone.
  struct Group {
    Sender* sender;
    Instant due;
    size_t unfinished;
    bool is_auction;
    bool failed;
    // Its lag, less StalledUntil() its sending.
    Duration own_delay_offset;
  };

  struct Access {
    Group* group;
    PickedKey key;
    bool is_write;
    AnswerChecker::Read read;
  };

  Duration SendWhatIsDue(Instant now);
  Sender& StartBatch();
  void SendGroup(Sender& sender, Instant due);
  void Send(Group& group, bool is_write);
  void PrepareWrite(const Access& access, client::Operation& operation);
  void OnResult(Access& access, const client::Result& result);
  void NoteIfLate(const Group& group, const client::Result& result, Instant now);
  Duration StalledUntil(Instant now) const;
  void Check(const Access& access, const client::Result& result, Instant now);
  void FinishGroup(Group& group, Instant now);

  const Plan& plan_;
  AnswerChecker& checker_;
  const size_t concurrency_;
  const double lone_write_chance_;
  double group_gap_seconds_ = 0;
  std::bitset<kSlotCount> moving_;

  Random random_;
  KeyPicker picker_;
  client::Reactor reactor_;
  std::deque<Sender> senders_;
  client::ObjectPool<Group> groups_;
  client::ObjectPool<Access> accesses_;
  Instant next_due_;
  // When this turn began, or its sleep was to end.
  Instant awake_at_;
  // The sum of the earlier turns that were stalls.
  Duration stalled_{};
  Duration busy_{};
  uint64_t busy_microseconds_reported_ = 0;
  std::string value_;
  std::array<OutageMeter, 2> outages_;  // Of reads, and of writes.
  SampleMailbox mailbox_;
};

}  // namespace gimbal::bench
