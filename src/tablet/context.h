#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/proven_commit.h"
#include "base/slot.h"
#include "base/time.h"
#include "store/memory/memory_pool.h"
#include "store/record/page_key.h"
#include "store/store.h"
#include "tablet/cluster_clock.h"
#include "wire/cluster_map.h"
#include "wire/message.h"

namespace gimbal {

class DiskCounts;
struct Copy;

// What the protocol tells the layer that holds requests. None of these may call back into it.
class TabletEvents {
 public:
  virtual ~TabletEvents() = default;

  virtual void OnCommitted(Slot slot, Version version, ProvenCommit at) = 0;
  // The copy is about to store these entries, which committed together at `commit`.
  virtual void OnApplying(const Copy& /*copy*/, std::span<const Entry>, Version /*commit*/) {}
  // It is about to be freed, or to take over the writes of a newer copy.
  virtual void OnCopyEnding(const Copy& /*copy*/) {}
  // The priority pull for the key with this hash has ended, with or without an answer.
  virtual void OnKeyPulled(Slot slot, uint64_t key_hash) = 0;
  // Requests for these slots that could not run may be able to now.
  virtual void OnChanged(SlotRange slots) = 0;
  // The shard has been installed for these slots, or sealed. It stands for OnChanged() too.
  virtual void OnMembership(SlotRange slots, bool /*is_member*/) { OnChanged(slots); }
  // The coordinator should hear of something before the next regular report.
  virtual void OnNews() = 0;
};

// How much bulk data one message should carry.
struct ChunkBytes {
  // Of records that a shard lists or merges one by one.
  size_t records = 0;
  // Of those that it only pins or adopts, a segment at a time. With 0 it builds no slot.
  size_t segments = 0;
};

// The surroundings that every part of one shard's protocol shares.
struct Context {
  NodeId self;
  Clock& clock;
  Outbox& outbox;
  MemoryPool& pool;
  Store& store;
  const ClusterMap& map;
  TabletEvents& events;
  ChunkBytes chunk_bytes;
  ClusterClock time{clock, map, self.server};
  // Set by the shard, for the commands that it runs.
  DiskCounts* disk_counts = nullptr;
  std::function<Instant()> deadline_now = [this] { return clock.Now(); };
  // Also set by the shard, since only commands know what is in a collection's pages. Gives the page
  // below this one on the way to `goal`, and leaves in `goal` what to look for there.
  std::optional<PageNumber> (*next_page)(std::string_view page, std::string& goal) = nullptr;
  // Set by the shard's change log; see Ping::feed_demand.
  uint64_t feed_demand = 0;

  Room OwnRoom() const {
    Room room{pool.Unreserved(), pool.Allowance(), pool.Leeway()};
    if (room.bytes < kEntryBytesMax) {
      room.is_expected = pool.ExpectsRoom(clock.Now());
      room.is_overrun = pool.IsOverrun();
    }
    return room;
  }
};

}  // namespace gimbal
