#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "shard/commit_waits.h"
#include "shard/request.h"
#include "wire/log_messages.h"

namespace gimbal {

// A shard's unanswered requests, by what they wait for and by age. Requests are held rather than
// refused, because several stock clients pass TRYAGAIN straight to the application.
class Waitlist {
 public:
  // Until it is answered or its connection closes. It times out kHoldMax after it `arrived`.
  void Enter(Request& request, Instant arrived);
  void Leave(Request& request);
  void Await(Request& request, const Wait& wait);

  // Too many are waiting to take one more.
  bool IsFull() const;
  void AddBytes(ptrdiff_t bytes) { bytes_ += bytes; }
  size_t size() const { return by_age_.size(); }

  void OnCommitted(Slot slot, Version version);
  void OnKeyPulled(Slot slot, uint64_t key_hash);
  void OnChanged(SlotRange slots);
  // Returns the slots where requests wait for entries older than it speaks of.
  std::vector<Slot> OnOutcome(const Outcome& outcome);
  void Expire(Instant now);

  // Lets the sessions whose requests were woken go on.
  void ResumeSessions();
  bool AnySessionWoken() const { return !woken_.empty(); }
  void Schedule(Session& session) { woken_.push_back(&session); }
  void Forget(Session& session);

 private:
  // Those that wait for something from `first` to `last`. They stop waiting.
  const std::vector<Request*>& Take(const Wait& first, const Wait& last);

  CommitWaits by_commit_;
  // The others.
  absl::btree_map<std::pair<Wait, uint64_t>, Request*> by_wait_;
  absl::btree_map<std::pair<Instant, uint64_t>, Request*> by_age_;
  uint64_t arrivals_ = 0;
  size_t bytes_ = 0;
  std::vector<Session*> woken_;
  std::vector<Request*> taken_;
};

}  // namespace gimbal
