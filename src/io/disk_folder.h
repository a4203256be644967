#pragma once

#include <filesystem>

#include "disk/folder.h"
#include "io/descriptor.h"

namespace gimbal {

// A real directory. What it has written or read is kept out of the page cache, since the memory is
// for the data itself.
class DiskFolder final : public Folder {
 public:
  explicit DiskFolder(std::filesystem::path path) : path_(std::move(path)) {}

  std::string PathOf(const std::string& name) const override { return path_ / name; }
  absl::StatusOr<std::vector<std::string>> List() override;
  absl::Status Read(const std::string& name, std::string& bytes) override;
  absl::Status Create(const std::string& name) override;
  absl::Status Append(std::string_view head, std::string_view rest) override;
  absl::Status Sync() override;
  absl::Status Remove(const std::string& name) override;
  absl::Status SetAside(const std::string& name) override;

 private:
  absl::Status Failure(const std::string& name) const;

  const std::filesystem::path path_;
  std::string open_name_;
  Descriptor open_file_;
};

// Makes a directory's entries survive a loss of power.
absl::Status SyncDirectory(const std::filesystem::path& path);

}  // namespace gimbal
