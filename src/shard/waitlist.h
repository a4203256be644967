#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/slot.h"
#include "protocol/log_messages.h"
#include "shard/client_memory.h"
#include "shard/request.h"

namespace gimbal {

// Requests by their `wait`. Every write and every miss comes here, and every member asks about
// every entry that it applies, so this is a hash table, is kept small, and allocates nothing else.
class WaitTable {
 public:
  void Add(Request& request);
  void Remove(Request& request);

  // Returns the request that has waited longest for `wait`, or null.
  Request* First(const Wait& wait) const;
  // Returns the requests that wait in these slots, in order of arrival. It looks at every wait,
  // unless none is near those slots.
  std::vector<Request*> In(SlotRange slots) const;

 private:
  static constexpr size_t kSlotsPerGroup = 64;

  // The oldest request for each wait. Requests with the same wait form a ring.
  absl::flat_hash_map<Wait, Request*> first_;
  // Counts the waits in each group of slots. In() is called for every slot that fills, and this
  // lets it skip the thousands of requests that a failover may hold elsewhere.
  std::array<uint32_t, kSlotCount / kSlotsPerGroup> waits_in_group_{};
};

// A shard's unanswered requests, by what they wait for. Requests are held rather than
// refused, because several stock clients pass TRYAGAIN straight to the application.
//
// Invariants:
// - Each request knows its own index in the list.
// - A request that waits for something is in exactly the table for that kind of wait.
// - A request with an entry in the log waits only for its commit, since it must not be run again.
class Waitlist {
 public:
  explicit Waitlist(const ClientMemory& memory) : memory_(memory) {}

  // A request stays in the list until it is answered or its connection closes.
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
  // Ends the waits that the outcome decides. Returns the slots where requests wait for entries that
  // are older than the outcome covers.
  std::vector<Slot> OnOutcome(const Outcome& outcome);
  void Expire(Instant now);

  void CheckInvariants() const;

 private:
  WaitTable& TableFor(const Wait& wait) {
    return wait.what == Wait::For::kCommit ? by_commit_ : by_hindrance_;
  }
  void Wake(Request& request);

  const ClientMemory& memory_;
  WaitTable by_commit_;
  // The requests that have not run.
  WaitTable by_hindrance_;
  // The requests are in no order. Hardly any times out, so it is cheaper to search for those that
  // do.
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
