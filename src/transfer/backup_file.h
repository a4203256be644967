#pragma once

// A backup is numbered frames of records, and a last one that says so. It has nothing of the
// cluster's shape.

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <cstdint>
#include <istream>
#include <ostream>
#include <string_view>

namespace gimbal::transfer {

class BackupWriter {
 public:
  explicit BackupWriter(std::ostream& out) : out_(out) {}

  void Add(std::string_view records) { Write(records, false); }
  void Finish() { Write({}, true); }

 private:
  void Write(std::string_view records, bool last);

  std::ostream& out_;
  uint64_t parts_ = 0;
};

// Gives each well-formed run of records to `take`, until that fails or the file is found damaged.
absl::Status ReadBackup(std::istream& in, absl::FunctionRef<absl::Status(std::string_view)> take);

}  // namespace gimbal::transfer
