#pragma once

#include <map>
#include <string>

#include "disk/folder.h"
#include "sim/world/random.h"

namespace gimbal::sim {

// One shard's files, in memory. A copy of it is a backup of the disk.
class FakeFolder : public Folder {
 public:
  enum class Health : uint8_t { kSound, kFailing, kHung };

  std::string PathOf(const std::string& name) const override { return "/data/" + name; }
  absl::StatusOr<std::vector<std::string>> List() override;
  absl::Status Read(const std::string& name, std::string& bytes) override;
  absl::Status Create(const std::string& name) override;
  absl::Status Append(std::string_view head, std::string_view rest) override;
  absl::Status Sync() override;
  absl::Status Remove(const std::string& name) override;
  absl::Status SetAside(const std::string& name) override { return Remove(name); }

  // Of what was never synced, some of the front may be left.
  void LosePower(Random& random);
  void DamageAnywhere(Random& random);
  // Wherever those bytes are.
  void Damage(std::string_view bytes);

  size_t removed() const { return removed_; }

  Health health = Health::kSound;

 private:
  struct File {
    std::string bytes;
    size_t synced = 0;
  };

  absl::Status Outcome() const;

  std::map<std::string, File> files_;
  std::string open_;
  size_t removed_ = 0;
};

}  // namespace gimbal::sim
