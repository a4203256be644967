#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace gimbal {

// One shard's files. Calls may block for any time, and errors name the file.
class Folder {
 public:
  virtual ~Folder() = default;

  // For messages.
  virtual std::string PathOf(const std::string& name) const = 0;

  // Sorted.
  virtual absl::StatusOr<std::vector<std::string>> List() = 0;
  // In that order. The bytes last only for the visit.
  using Visit = absl::FunctionRef<void(const std::string& name, absl::StatusOr<std::string_view>)>;
  virtual void ReadEach(std::span<const std::string> names, Visit visit) = 0;

  // Begins the file that Append() adds to, and replaces any of that name. The one before may be
  // removed, if it was never synced.
  virtual absl::Status Create(const std::string& name) = 0;
  virtual absl::Status Append(std::span<const std::string_view> pieces) = 0;
  // Until this returns, a loss of power may take any of what was appended to that file.
  virtual absl::Status Sync() = 0;

  // How much more may be written; as much as can be counted if that is not known.
  virtual size_t FreeBytes() = 0;
  // 0 if that is not known.
  virtual size_t SizeOf(const std::string& name) = 0;
  // False if that is not known.
  virtual bool Lacks(const std::string& name) = 0;
  virtual absl::Status Remove(const std::string& name) = 0;
  // Keeps the file for the operator, where List() no longer sees it.
  virtual absl::Status SetAside(const std::string& name) = 0;
};

}  // namespace gimbal
