#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <filesystem>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "io/descriptor.h"

namespace gimbal::transfer {

// Keeps what has been read of the slots that a backup has not finished, since any of them may have
// to begin again. A slot can be larger than the tool's memory, so this is a file, which has no
// name. Most of it is freed again before the kernel has written it out.
class SlotSpool {
 public:
  // The file is made beside that one.
  static absl::StatusOr<SlotSpool> Create(const std::filesystem::path& beside);

  absl::Status Add(Slot slot, std::string_view run);
  void Discard(Slot slot);
  // Shows `use` all the slot's runs and then `last_run`, and discards them.
  using Use = absl::FunctionRef<absl::Status(std::span<const std::string_view>)>;
  absl::Status Take(Slot slot, std::string_view last_run, Use use);

 private:
  struct Extent {
    size_t offset = 0;
    size_t bytes = 0;
  };

  SlotSpool(Descriptor file, std::filesystem::path name)
      : file_(std::move(file)), name_(std::move(name)) {}

  Descriptor file_;
  std::filesystem::path name_;
  size_t end_ = 0;
  // In the order of their offsets.
  std::map<Slot, std::vector<Extent>> extents_;
};

}  // namespace gimbal::transfer
