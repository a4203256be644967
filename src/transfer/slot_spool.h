#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <atomic>
#include <filesystem>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "io/descriptor.h"

namespace gimbal::transfer {

// Keeps what has been read of the slots that a backup has not finished, since any of them may have
// to begin again. A slot can be larger than the tool's memory, so beyond some MiB this is a file,
// which has no name. Several threads may use it at once, for different slots.
class SlotSpool {
 public:
  // The file is made beside that one.
  absl::Status Create(const std::filesystem::path& beside);

  absl::Status Add(Slot slot, std::string_view run);
  void Discard(Slot slot);
  // Shows `use` `last_run` and the slot's other runs, in no order, and discards them.
  using Use = absl::FunctionRef<absl::Status(std::span<const std::string_view>)>;
  absl::Status Take(Slot slot, std::string_view last_run, Use use);

 private:
  struct Extent {
    size_t offset = 0;
    size_t bytes = 0;
  };

  struct Runs {
    std::vector<std::string> in_memory;
    // In the order of their offsets.
    std::vector<Extent> in_the_file;
  };

  Descriptor file_;
  std::filesystem::path name_;
  std::vector<Runs> slots_{kSlotCount};
  std::atomic<size_t> bytes_in_memory_ = 0;

  // Guards the two below.
  std::mutex mutex_;
  size_t end_ = 0;
  size_t extents_ = 0;
};

}  // namespace gimbal::transfer
