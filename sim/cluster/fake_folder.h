#pragma once

#include <string>
#include <vector>

#include "disk/memory_folder.h"
#include "sim/world/random.h"

namespace gimbal::sim {

// One shard's files, in memory. A copy of it is a backup of the disk.
class FakeFolder : public MemoryFolder {
 public:
  enum class Health : uint8_t { kSound, kFailing, kHung };

  absl::Status Append(std::span<const std::string_view> pieces) override;
  absl::Status Sync() override;
  absl::Status Remove(const std::string& name) override;

  // Of what was never synced, some of the front may be left.
  void LosePower(Random& random);
  void DamageAnywhere(Random& random);
  // Wherever those bytes are.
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
