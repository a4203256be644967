#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "store/memory/slot_latch.h"
#include "store/slot_store.h"

namespace gimbal {

class Replica;

// What any thread of a server may see of a slot, while it holds the latch as a reader. See
// shard/shared_reader.h.
struct SharedSlot {
  // Both are null unless the shard is an installed and unsealed member. Of the replica, a reader
  // may use only what its header allows.
  const SlotStore* records = nullptr;
  Replica* replica = nullptr;
  SlotLatch latch;
  // The entries that a read may not pass, since someone may have seen them commit: all that a
  // backup has, and those that an owner has inherited or guards. Each is counted before it is sent
  // or acknowledged, and until it has been applied.
  std::atomic<uint32_t> entries_in_doubt = 0;
  // Since the last load report: those that only the owner may answer, and those that any copy may.
  std::atomic<uint32_t> owners_reads = 0;
  std::atomic<uint32_t> free_reads = 0;
  // If not, a key that `records` lack may exist. It may stay false for a while after a fill.
  bool is_complete = false;

  // These are for the shard's own thread.
  void Publish(Replica* member, const SlotStore* its_records, bool complete) {
    if (records == its_records && is_complete == complete) return;
    const std::lock_guard lock(latch);
    records = its_records;
    replica = member;
    is_complete = complete;
  }
  void Withdraw() { Publish(nullptr, nullptr, false); }
};

}  // namespace gimbal
