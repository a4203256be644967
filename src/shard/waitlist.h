#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "shard/client_memory.h"
#include "shard/request.h"
#include "shard/wait_table.h"
#include "wire/log_messages.h"

namespace gimbal {

// A shard's unanswered requests, by what they wait for. Requests are held rather than
// refused, because several stock clients pass TRYAGAIN straight to the application.
class Waitlist {
 public:
  explicit Waitlist(const ClientMemory& memory) : memory_(memory) {}

  // Until it is answered or its connection closes.
  void Enter(Request& request, Instant deadline);
  void Leave(Request& request);
  void Await(Request& request, const Wait& wait);

  // Too many are waiting to take one more.
  bool IsFull() const;
  void AddBytes(ptrdiff_t bytes) { bytes_ += bytes; }
  size_t size() const { return waiting_.size(); }

  void OnCommitted(Slot slot, Version version);
  void OnKeyPulled(Slot slot, uint64_t key_hash);
  void OnChanged(SlotRange slots);
  // Returns the slots where requests wait for entries older than it speaks of.
  std::vector<Slot> OnOutcome(const Outcome& outcome);
  void Expire(Instant now);

 private:
  WaitTable& TableFor(const Wait& wait) {
    return wait.what == Wait::For::kCommit ? by_commit_ : by_hindrance_;
  }
  void Wake(Request& request);

  const ClientMemory& memory_;
  WaitTable by_commit_;
  // Of those that have not run.
  WaitTable by_hindrance_;
  // In no order: hardly any times out, so it is cheaper to search for those that do.
  struct Waiting {
    Instant deadline;
    Request* request = nullptr;
  };
  std::vector<Waiting> waiting_;
  Instant next_search_ = Instant::max();
  uint64_t arrivals_ = 0;
  size_t bytes_ = 0;
};

}  // namespace gimbal
