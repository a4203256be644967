#pragma once

#include <optional>
#include <vector>

#include "tablet/disk_counts.h"
#include "tablet/tablets.h"

namespace gimbal {

// Finds out whether a shard whose disk is too full to catch up may remove its files. It may once
// two other servers have each synced all that those files can hold, of every tablet. A disk that is
// failing vouches for nothing, so two such shards never count on each other.
class FreshStart {
 public:
  FreshStart(const Context& context, const Tablets& tablets)
      : context_(context), tablets_(tablets) {}

  // While the disk is too full: asks the other members, and says whether they have all answered.
  bool IsSafe(Instant now);
  // Once it is not. The files may then get writes that the answers do not cover.
  void Forget() { inquiry_.reset(); }
  void OnReply(NodeId from, const SyncReply& reply);

 private:
  struct Inquiry {
    Instant began_at;
    // Where each tablet's log ended then.
    std::vector<LogPoint> ends;
    DiskCounts counts;
  };

  bool IsSavedTwice(const LogPoint& end);
  bool HoldsOnlyThoseTablets() const;

  const Context& context_;
  const Tablets& tablets_;
  std::optional<Inquiry> inquiry_;
};

}  // namespace gimbal
