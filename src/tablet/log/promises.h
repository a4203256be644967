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

GivenPromise PromiseTo(NodeId holder, Instant now, Duration term);

// The leases of one member in one epoch. It cannot be missing a later epoch's write while it holds
// a promise from every other member, and at most one of them is overdue: whoever starts that epoch
// first seals this member, or waits until that is no longer so.
class alignas(kCacheLineBytes) Promises {
 public:
  Promises(const Nodes& members, NodeId self);

  // The giver counts from when it answers, the holder from when it asked.
  void Give(NodeId holder, Instant now, Duration term);
  void Take(NodeId giver, Instant asked_at, Duration term);

  // Whether they allow a read, and were all asked for after `doubted_at`, when the clock may have
  // been found behind. Any thread may call this.
  bool Hold(Instant now, Instant doubted_at = Instant::min()) const {
    return doubted_at < AskedAt() && now < held_until_.load(std::memory_order_relaxed);
  }
  // When it last knew that no later epoch had started; nothing if it never has.
  std::optional<Instant> ConfirmedAt() const;
  // Notes that a request waits for promises from after that moment. Returns false if they have been
  // asked for; but a ping of that very moment may be from before it.
  bool AwaitNewerThan(Instant doubted_at) {
    return std::exchange(awaited_, std::max(awaited_, doubted_at)) < doubted_at ||
           AskedAt() == doubted_at;
  }
  bool AreAwaited(Instant now) const { return !Hold(now, awaited_); }
  bool EverHeldFrom(NodeId giver) const;

  // Promises that earlier epochs gave to members who could not be sealed.
  void Inherit(const std::vector<OpenPromise>& promises, Instant now);
  bool InheritedHaveRunOut(Instant now) const;

  // What a later epoch may have to wait out.
  GivenPromises Outstanding() const;

 private:
  struct Other {
    NodeId node;
    Instant asked_at = Instant::min();
    Instant fresh_until = Instant::min();
    GivenPromise given{node, Instant::min()};
  };

  Instant AskedAt() const { return asked_at_.load(std::memory_order_acquire); }

  absl::InlinedVector<Other, 3> others_;
  std::atomic<Instant> held_until_ = Instant::min();
  // The earliest of the others'. It is stored after `held_until_`, and loaded before it.
  std::atomic<Instant> asked_at_ = Instant::min();
  Instant awaited_ = Instant::min();
  GivenPromises inherited_;
};

}  // namespace gimbal
