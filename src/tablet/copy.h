#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "store/slot_store.h"
#include "tablet/context.h"
#include "wire/log_messages.h"

namespace gimbal {

// Until when a member of some epoch may be answering reads, on this shard's clock.
struct GivenPromise {
  NodeId holder;
  Instant until;
};
using GivenPromises = std::vector<GivenPromise>;

// What a shard has of one slot: the outcome of every write after `since`, up to `through`. Any
// record in it is the last word on its key as of `through`, or is newer and committed.
//
// While the shard is a member, a Replica holds the log and keeps `through`. Once sealed the copy
// stands alone with its part of that log, to be taken into a later epoch or to serve as a donor.
struct Copy {
  // Unique in the shard, and never 0.
  uint64_t id = 0;
  Epoch installed{};
  Version since{};
  Version through{};
  std::unique_ptr<SlotStore> records;

  // Only while sealed.
  std::vector<Entry> pending;
  std::shared_ptr<const GivenPromises> promises;

  // A copy that could not be carried on, which stays a donor of its own: mixing the two would
  // revive keys deleted in between.
  std::unique_ptr<Copy> older;

  bool IsComplete() const { return since == Version{}; }

  // Takes `new_since` once everything after it has been merged.
  void Extend(Version new_since);

  // Stores a committed entry.
  void Apply(const Entry& entry, TabletEvents& events);

  // For a sealed copy: applies its pending entries up to a commit point. False if it missed the
  // epoch of that point, in which case it may lack entries, and hold abandoned ones.
  bool CatchUp(Version commit, TabletEvents& events);
};

}  // namespace gimbal
