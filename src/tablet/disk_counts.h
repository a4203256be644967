#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <list>
#include <map>
#include <optional>

#include "base/written_slots.h"
#include "tablet/context.h"
#include "wire/sync_messages.h"

namespace gimbal {

// The epoch that began with the last recovery of any of those slots; 0 if there has been none.
Epoch LastRecoveryIn(SlotRange slots, const ClusterMap& map);

// Finds out for WAITAOF how many servers have synced some writes, by asking the members and donors
// of their tablets. That also hurries those disks. What nobody has asked about for a while is
// forgotten, so callers ask again until they are content.
class DiskCounts {
 public:
  DiskCounts(const Context& context, bool has_a_disk)
      : context_(context), has_a_disk_(has_a_disk) {}

  bool has_a_disk() const { return has_a_disk_; }

  // As far as is known, up to DisksWanted::kAll; or nothing if a recovery may have lost the writes.
  // Peers of 0.2.0 take their copies to `writes.last`, so it must be a commit point, and never
  // come from a client unless IsKnown().
  std::optional<size_t> Count(const WrittenSlots::Range& writes);
  // For slots of one tablet.
  bool IsKnown(const LogPoint& point) const { return points_.contains(point); }

  // Until it is cancelled, `wake` is called whenever a count may have changed, and from `at` on.
  struct Waiter {
    Instant at;
    std::function<void()> wake;
  };
  using Waiting = std::list<Waiter>::iterator;
  Waiting Wait(Waiter waiter);
  void Cancel(Waiting waiting) { waiters_.erase(waiting); }

  void OnReply(NodeId from, const SyncReply& reply);
  void Advance(Instant now);
  // Sends what Count() has gathered.
  void Flush();
  Instant NextDeadline() const { return wake_at_; }

 private:
  struct Holder {
    NodeId node;
    Version since{};
  };
  struct Progress {
    absl::InlinedVector<Holder, 4> holders;
    Epoch recovered{};
    Instant first_wanted_at;
    Instant next_query_at;
  };

  std::optional<size_t> CountIn(const Tablet& tablet, const WrittenSlots::Range& writes);

  const Context& context_;
  const bool has_a_disk_;
  std::map<LogPoint, Progress> points_;
  std::map<NodeId, SyncQuery> queries_;
  std::list<Waiter> waiters_;
  bool has_news_ = false;
  Instant wake_at_ = Instant::max();
  Instant forget_at_;
};

}  // namespace gimbal
