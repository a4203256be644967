#pragma once

#include <filesystem>

#include "disk/folder.h"
#include "io/file/direct_file.h"

namespace gimbal {

// A real directory.
class DiskFolder final : public Folder {
 public:
  explicit DiskFolder(std::filesystem::path path) : path_(std::move(path)) {}

  std::string PathOf(const std::string& name) const override { return path_ / name; }
  absl::StatusOr<std::vector<std::string>> List() override;
  void ReadEach(std::span<const std::string> names, Visit visit) override;
  absl::Status Create(const std::string& name) override;
  absl::Status Append(std::span<const std::string_view> pieces) override;
  absl::Status Sync() override;
  size_t FreeBytes() override;
  size_t SizeOf(const std::string& name) override;
  bool Lacks(const std::string& name) override;
  absl::Status Remove(const std::string& name) override;
  absl::Status SetAside(const std::string& name) override;

 private:
  absl::Status Failure(const std::string& name) const;

  const std::filesystem::path path_;
  std::string open_name_;
  bool was_never_synced_ = false;
  DirectWriter writer_;
};

// Makes a directory's entries survive a loss of power.
absl::Status SyncDirectory(const std::filesystem::path& path);

}  // namespace gimbal
