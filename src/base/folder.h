#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace gimbal {

// The folder that holds one shard's files. Calls may block for any length of time, and errors name
// the file.
class Folder {
 public:
  virtual ~Folder() = default;

  // Returns the file's full path, for use in messages.
  virtual std::string PathOf(const std::string& name) const = 0;

  // Returns the names of the files, sorted.
  virtual absl::StatusOr<std::vector<std::string>> List() = 0;
  // Reads the named files in the order given. A file's bytes are valid only during its visit.
  using Visit = absl::FunctionRef<void(const std::string& name, absl::StatusOr<std::string_view>)>;
  virtual void ReadEach(std::span<const std::string> names, Visit visit) = 0;

  // Creates the file that Append() adds to from now on, replacing any file of that name. The
  // previous file may be removed if it was never synced.
  virtual absl::Status Create(const std::string& name) = 0;
  virtual absl::Status Append(std::span<const std::string_view> pieces) = 0;
  // Makes all appended bytes durable. Until this returns, a loss of power may take any of them.
  virtual absl::Status Sync() = 0;

  virtual absl::Status Remove(const std::string& name) = 0;
  // Hides the file from List(), but keeps it for the operator to inspect.
  virtual absl::Status SetAside(const std::string& name) = 0;
};

}  // namespace gimbal
