#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>

#include "wire/cluster_map.h"

namespace gimbal {

// Which of a server's shards takes the requests for each slot: the one that is an installed and
// unsealed member, or else the one in the newest map that any of them has. Any thread may use it.
// It is only a hint: that shard decides by its own state whether to answer a request, to hold it or
// to redirect it.
//
// A slot that leaves the server stays with its last shard.
class SlotDirectory {
 public:
  explicit SlotDirectory(size_t shards) : shards_(shards) {}

  // `asker` if the server has never held the slot.
  uint16_t ShardOf(Slot slot, uint16_t asker) const {
    const uint16_t entry = entries_[slot].load(std::memory_order_relaxed);
    return entry == 0 ? asker : entry - 1;
  }

  // How often the server has become the slot's owner, or ceased to be. It wraps around.
  uint16_t Handovers(Slot slot) const { return handovers_[slot].load(std::memory_order_relaxed); }

  bool IsOwner(Slot slot) const { return Handovers(slot) % 2 == 1; }
  // How many servers have owned a slot in any of the maps.
  uint32_t owners_seen() const { return owners_seen_.load(std::memory_order_relaxed); }

  // `changed` has at least the tablets that differ from the caller's last map.
  void Follow(MapVersion version, std::span<const Tablet> changed, ServerId server) {
    const std::lock_guard lock(mutex_);
    if (version <= version_) return;
    version_ = version;
    for (const Tablet& tablet : changed) {
      const auto* member = std::ranges::find(tablet.members, server, &NodeId::server);
      CountHandovers(tablet.slots, tablet.Owner().server == server);
      owners_seen_ += owners_.insert(tablet.Owner().server).second ? 1 : 0;
      if (member == tablet.members.end() || member->shard >= shards_) continue;
      for (const Slot slot : tablet.slots.Each()) {
        mapped_[slot] = member->shard + 1;
        Update(slot);
      }
    }
  }

  void NoteMember(uint16_t shard, SlotRange slots, bool is_member) {
    const std::lock_guard lock(mutex_);
    for (const Slot slot : slots.Each()) {
      if (is_member || installed_[slot] == shard + 1) installed_[slot] = is_member ? shard + 1 : 0;
      Update(slot);
    }
  }

 private:
  void CountHandovers(SlotRange slots, bool is_owner) {
    for (const Slot slot : slots.Each()) {
      if (IsOwner(slot) != is_owner) handovers_[slot].fetch_add(1, std::memory_order_relaxed);
    }
  }

  void Update(Slot slot) {
    entries_[slot].store(installed_[slot] != 0 ? installed_[slot] : mapped_[slot],
                         std::memory_order_relaxed);
  }

  // Each of these three has one more than a shard's index, or 0.
  std::array<std::atomic<uint16_t>, kSlotCount> entries_{};
  std::array<uint16_t, kSlotCount> mapped_{};
  std::array<uint16_t, kSlotCount> installed_{};
  std::array<std::atomic<uint16_t>, kSlotCount> handovers_{};
  // It grows by eight bytes for each start of a server.
  absl::flat_hash_set<ServerId> owners_;
  std::atomic<uint32_t> owners_seen_ = 0;
  const size_t shards_;
  std::mutex mutex_;
  MapVersion version_ = 0;
};

}  // namespace gimbal
