#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <map>
#include <string>
#include <utility>

#include "disk/folder.h"

namespace gimbal {

// A folder for the simulator, the fuzzer and the tests, who may do anything to its files.
class MemoryFolder : public Folder {
 public:
  struct File {
    std::string bytes;
    size_t synced = 0;
  };
  static constexpr uint64_t kNever = std::numeric_limits<uint64_t>::max();

  std::map<std::string, File> files;
  // Counts down with each change; at 0 they all fail.
  uint64_t changes_left = kNever;
  // An append fails if all the files would be longer than this.
  size_t capacity = kNever;

  std::string PathOf(const std::string& name) const override { return "memory/" + name; }

  absl::StatusOr<std::vector<std::string>> List() override {
    std::vector<std::string> names;
    for (const auto& [name, file] : files) names.push_back(name);
    return names;
  }
  void ReadEach(std::span<const std::string> names, Visit visit) override {
    for (const std::string& name : names) {
      File& file = files[name];
      file.synced = file.bytes.size();
      visit(name, std::string_view(file.bytes));
    }
    // Files are read only by a process that has just started.
    was_never_synced_ = false;
  }
  absl::Status Create(const std::string& name) override {
    return Change([&] {
      if (std::exchange(was_never_synced_, true)) files.erase(open_);
      files[open_ = name] = {};
    });
  }
  absl::Status Append(std::span<const std::string_view> pieces) override {
    absl::Status status;
    for (const auto piece : pieces) {
      if (piece.size() > FreeBytes()) return Full();
      status.Update(Change([&] { files[open_].bytes += piece; }));
    }
    return status;
  }
  absl::Status Sync() override {
    return Change([&] {
      files[open_].synced = files[open_].bytes.size();
      was_never_synced_ = false;
    });
  }
  size_t FreeBytes() override {
    if (capacity == kNever) return capacity;
    size_t left = capacity;
    for (const auto& [name, file] : files) left -= std::min(left, file.bytes.size());
    return left;
  }
  size_t SizeOf(const std::string& name) override {
    return files.contains(name) ? files[name].bytes.size() : 0;
  }
  bool Lacks(const std::string& name) override { return !files.contains(name); }
  absl::Status Remove(const std::string& name) override {
    return Change([&] { files.erase(name); });
  }
  absl::Status SetAside(const std::string& name) override { return Remove(name); }

 private:
  absl::Status Full() const { return absl::UnavailableError(PathOf(open_) + ": no space left"); }

  template <typename Effect>
  absl::Status Change(Effect effect) {
    if (changes_left == 0) return Full();
    --changes_left;
    effect();
    return absl::OkStatus();
  }

  std::string open_;
  bool was_never_synced_ = false;
};

}  // namespace gimbal
