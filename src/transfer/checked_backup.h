#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "io/descriptor.h"
#include "transfer/backup_file.h"

namespace gimbal::transfer {

// A backup or a salvage that has been read whole, and whose slots can then be read in any order.
class CheckedBackup {
 public:
  // Records of one slot that follow each other in a frame.
  struct Extent {
    uint64_t offset = 0;
    uint64_t bytes = 0;
    uint64_t digest = 0;
  };

  explicit CheckedBackup(std::filesystem::path name) : name_(std::move(name)) {}

  // The rest may be called only if this has succeeded.
  absl::Status Check(size_t threads);

  bool is_salvage() const { return !labels_.empty(); }
  std::optional<SalvageLabel> LabelOf(Slot slot) const;
  // In the file's order. They have no labels.
  std::span<const Extent> ExtentsOf(Slot slot) const { return extents_[slot]; }
  // Any thread may call this.
  absl::Status Append(const Extent& extent, std::string& run) const;

 private:
  // Some MiB of frames, which one thread checks.
  struct Stretch {
    BackupPosition begin;
    uint64_t end = UINT64_MAX;
    absl::Status status;
    std::vector<SalvageLabel> labels;
    std::vector<std::pair<Slot, Extent>> extents;
  };

  std::vector<Stretch> FindStretches() const;
  absl::Status Check(Stretch& stretch) const;
  absl::Status Damage(std::string_view what, std::string_view outcome) const;

  std::filesystem::path name_;
  Descriptor file_;
  std::vector<SalvageLabel> labels_;
  std::vector<std::vector<Extent>> extents_{kSlotCount};
};

}  // namespace gimbal::transfer
