#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <atomic>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"
#include "tablet/slots/copy.h"
#include "wire/cluster_map.h"
#include "wire/timing.h"

namespace gimbal {

// The leases of one member in one epoch. A member that gives a promise says: no later epoch will
// commit anything for this long, unless you have been sealed. One that holds a promise from every
// other member can therefore not be missing a write.
class alignas(kCacheLineBytes) Promises {
 public:
  Promises(const Nodes& members, NodeId self);

  // The giver counts from when it answers, the holder from when it asked.
  void Give(NodeId holder, Instant now);
  void Take(NodeId giver, Instant asked_at);

  // Any thread may call this and AreNewerThan().
  bool HoldsAll(Instant now) const { return now < HeldUntil(); }
  // When it last knew that no later epoch had started; nothing if it never has.
  std::optional<Instant> ConfirmedAt() const;
  // Whether they were all asked for after that moment, at which the clock may have been found
  // behind.
  bool AreNewerThan(Instant doubted_at) const { return doubted_at + kPromise < HeldUntil(); }
  // Notes that a request waits for such promises. Returns false if they have been asked for; but
  // a ping of that very moment may be from before it.
  bool AwaitNewerThan(Instant doubted_at) {
    return std::exchange(awaited_, std::max(awaited_, doubted_at)) < doubted_at ||
           HeldUntil() == doubted_at + kPromise;
  }
  bool AreAwaited(Instant now) const { return !HoldsAll(now) || !AreNewerThan(awaited_); }
  bool EverHeldFrom(NodeId giver) const;

  // Promises that earlier epochs gave to members who could not be sealed.
  void Inherit(const std::vector<OpenPromise>& promises, Instant now);
  bool InheritedHaveRunOut(Instant now) const;

  // What a later epoch may have to wait out.
  GivenPromises Outstanding() const;

 private:
  struct Other {
    NodeId node;
    Instant held_until = Instant::min();
    Instant given_until = Instant::min();
  };

  Instant HeldUntil() const { return held_until_.load(std::memory_order_relaxed); }

  absl::InlinedVector<Other, 3> others_;
  // The earliest of the others' `held_until`.
  std::atomic<Instant> held_until_ = Instant::min();
  Instant awaited_ = Instant::min();
  GivenPromises inherited_;
};

}  // namespace gimbal
