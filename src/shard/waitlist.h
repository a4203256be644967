#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "shard/client_memory.h"
#include "shard/request.h"
#include "shard/wait_table.h"
#include "wire/log_messages.h"

namespace gimbal {

// Is told by the waitlist when a request has no more to wait for.
class Waiter {
 public:
  enum class End : uint8_t {
    // What held it may have gone, so it should be run again.
    kWoken,
    // After any of these it must leave the waitlist, and no other request may.
    kCommitted,
    kAbandoned,
    kTimedOut,
  };

  virtual void OnWaitEnded(Request& request, End end) = 0;

 protected:
  ~Waiter() = default;
};

// A shard's unanswered requests, by what they wait for. Requests are held rather than
// refused, because several stock clients pass TRYAGAIN straight to the application.
class Waitlist {
 public:
  Waitlist(const ClientMemory& memory, Waiter& waiter) : memory_(memory), waiter_(waiter) {}

  // Until it is answered or its connection closes.
  Request& Enter(std::unique_ptr<Request> request);
  std::unique_ptr<Request> Leave(Request& request);
  std::vector<Request*> OfClosedConnections() const;
  void Await(Request& request, const Wait& wait);
  // Null if there is none.
  Request* FirstHeldFor(const Wait& wait) const { return by_hindrance_.First(wait); }
  void Wake(Request& request);

  // Too many are waiting to take one more.
  bool IsFull() const;
  // After its arguments or its reply have changed.
  void Recount(Request& request);
  bool AnyAwaitsACommitIn(Slot slot) const { return !by_commit_.In({slot, slot}).empty(); }
  size_t size() const { return waiting_.size(); }

  void OnCommitted(Slot slot, Version version, ProvenCommit at);
  void OnKeyPulled(Slot slot, uint64_t key_hash);
  void OnRoomForReplies();
  void OnChanged(SlotRange slots);
  // Returns the slots where requests wait for entries older than it speaks of.
  std::vector<Slot> OnOutcome(const Outcome& outcome);
  void Expire(Instant now);

 private:
  void EndAsCommitted(Request& request, ProvenCommit at);

  WaitTable& TableFor(const Wait& wait) {
    return wait.what == Wait::For::kCommit ? by_commit_ : by_hindrance_;
  }

  const ClientMemory& memory_;
  Waiter& waiter_;
  WaitTable by_commit_;
  // Of those that have not run.
  WaitTable by_hindrance_;
  // In no order: hardly any times out, so it is cheaper to search for those that do.
  struct Waiting {
    Instant deadline;
    std::unique_ptr<Request> request;
  };
  std::vector<Waiting> waiting_;
  Instant next_search_ = Instant::max();
  uint64_t arrivals_ = 0;
  size_t bytes_ = 0;
};

}  // namespace gimbal
