#pragma once

// How much of the machine's memory a server may offer to the cluster.

#include <absl/status/statusor.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>

namespace gimbal {

struct MachineMemory {
  uint64_t physical = 0;
  // The tightest limit of its control groups, if that is less.
  std::optional<uint64_t> limit;

  // `root` has /proc and /sys.
  static MachineMemory Read(const std::filesystem::path& root = "/");
};

// `asked` is --memory, or 0 for the default.
absl::StatusOr<uint64_t> ChooseMemoryBudget(uint64_t asked, const MachineMemory& machine);

// Whether the kernel will give that many shards the addresses for that budget.
absl::Status CheckAddressSpace(uint64_t budget, size_t shards);

}  // namespace gimbal
