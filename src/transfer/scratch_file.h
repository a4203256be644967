#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "io/descriptor.h"

namespace gimbal::transfer {

// $TMPDIR, or /var/tmp.
std::string ScratchFolder();

// A file there with no name. It is made when it is first written.
class ScratchFile {
 public:
  absl::Status Append(std::string_view bytes);
  absl::Status Read(uint64_t offset, size_t bytes, std::string& out) const;

  uint64_t size() const { return size_; }
  int descriptor() const { return file_.get(); }

 private:
  Descriptor file_;
  uint64_t size_ = 0;
};

}  // namespace gimbal::transfer
