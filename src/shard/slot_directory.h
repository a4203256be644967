#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>

#include "wire/cluster_map.h"

namespace gimbal {

// Which of a server's shards takes the requests for each slot, by the newest map that any of them
// has. Any thread may use it. It is only a hint: that shard decides by its own state whether to
// answer a request, to hold it or to redirect it.
//
// A slot that leaves the server stays with its last shard, which serves it until it is sealed.
class SlotDirectory {
 public:
  explicit SlotDirectory(size_t shards) : shards_(shards) {}

  // `asker` if the server has never held the slot.
  uint16_t ShardOf(Slot slot, uint16_t asker) const {
    const uint16_t entry = entries_[slot].load(std::memory_order_relaxed);
    return entry == 0 ? asker : entry - 1;
  }

  // `changed` has at least the tablets that differ from the caller's last map.
  void Follow(MapVersion version, std::span<const Tablet> changed, ServerId server) {
    const std::lock_guard lock(mutex_);
    if (version <= version_) return;
    version_ = version;
    for (const Tablet& tablet : changed) {
      const auto* member = std::ranges::find(tablet.members, server, &NodeId::server);
      if (member == tablet.members.end() || member->shard >= shards_) continue;
      for (const Slot slot : tablet.slots.Each()) {
        entries_[slot].store(member->shard + 1, std::memory_order_relaxed);
      }
    }
  }

 private:
  // One more than the shard's index.
  std::array<std::atomic<uint16_t>, kSlotCount> entries_{};
  const size_t shards_;
  std::mutex mutex_;
  MapVersion version_ = 0;
};

}  // namespace gimbal
