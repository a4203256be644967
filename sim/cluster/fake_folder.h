#pragma once

#include <string>
#include <vector>

#include "persistence/memory_folder.h"
#include "sim/world/random.h"

namespace gimbal::sim {

// One shard's files, in memory. Copying the object takes a snapshot of the disk.
class FakeFolder : public MemoryFolder {
 public:
  enum class Health : uint8_t { kSound, kFailing, kHung };

  absl::Status Append(std::span<const std::string_view> pieces) override;
  absl::Status Sync() override;
  absl::Status Remove(const std::string& name) override;

  // Drops what was never synced, except perhaps its first part.
  void LosePower(Random& random);
  void DamageAnywhere(Random& random);
  // Corrupts these bytes, wherever they are in the files.
  void Damage(std::string_view bytes);

  size_t removed() const { return removed_; }

  Health health = Health::kSound;

 private:
  absl::Status Outcome() const;

  size_t removed_ = 0;
};

// A folder for each shard, or none.
using Disk = std::vector<FakeFolder>;

inline void SetHealth(Disk& disk, FakeFolder::Health health) {
  for (FakeFolder& folder : disk) folder.health = health;
}

}  // namespace gimbal::sim
