#pragma once

#include <atomic>
#include <cstddef>
#include <map>
#include <memory>

#include "base/written_slots.h"
#include "wire/cluster_map.h"

namespace gimbal {

// For WAITAOF: a connection's writes that were ordered, and answered before their fate was known.
// Disks can be asked about one only when there is a commit point past it, which has it if it was
// applied.
class UncertainWrites {
 public:
  struct Write {
    Slot slot = 0;
    // As in WrittenSlots::Range.
    Version after{};
    Version entry{};
    // See Owner::WatchCommit(). Null if the slot had left the shard.
    std::shared_ptr<const std::atomic<Version>> owners_commit;
  };

  void Add(const Write& write);
  // Moves those whose fate has been decided to `written`, and returns whether that was all.
  bool MoveDecided(const ClusterMap& map, WrittenSlots& written);
  size_t MemoryBytes() const { return writes_.size() * 2 * sizeof(Write); }

 private:
  // A slot's latest entry is decided last, and stands for the others.
  std::map<Slot, Write> writes_;
};

}  // namespace gimbal
