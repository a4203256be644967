#include "node/server/memory_budget.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

#include "node/server/control_groups.h"
#include "store/memory/memory_pool.h"

namespace gimbal {
namespace {

constexpr uint64_t kBudgetMin = 16 * kMiB;
// With no limit, the machine may be shared with anything.
constexpr uint64_t kBudgetWithoutALimit = 4096 * kMiB;
// What a small budget does not cover; see docs/installing.md.
constexpr uint64_t kUncountedBytes = 192 * kMiB;

// The process may take a tenth more than its budget, and the kernel needs buffers for it.
uint64_t BudgetWithin(uint64_t bytes) {
  return (bytes - std::min(bytes, std::max(bytes / 5, kUncountedBytes))) / kMiB * kMiB;
}

// Without a limit there is no file, or it has "max" or a huge number.
std::vector<uint64_t> LimitsOf(const std::filesystem::path& group) {
  std::vector<uint64_t> limits;
  uint64_t bytes = 0;
  // Above memory.high the kernel kills nothing, but stalls every allocation.
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (std::ifstream(group / name) >> bytes) limits.push_back(bytes);
  }
  // Version 1 also tells the tightest limit of the groups above, which a container cannot see.
  std::ifstream statistics(group / "memory.stat");
  for (std::string name; statistics >> name >> bytes;) {
    if (name == "hierarchical_memory_limit") limits.push_back(bytes);
  }
  return limits;
}

}  // namespace

MachineMemory MachineMemory::Read(const std::filesystem::path& root) {
  MachineMemory machine{static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE))};
  for (const std::filesystem::path& group : ControlGroups(root)) {
    for (const uint64_t limit : LimitsOf(group)) {
      if (limit < machine.limit.value_or(machine.physical)) machine.limit = limit;
    }
  }
  return machine;
}

absl::StatusOr<uint64_t> ChooseMemoryBudget(uint64_t asked, const MachineMemory& machine) {
  const uint64_t present = machine.limit.value_or(machine.physical);
  const std::string has = fmt::format(
      "{} {} MiB", machine.limit ? "its control group allows" : "this machine has", present / kMiB);
  if (asked > present) {
    return absl::InvalidArgumentError(
        fmt::format("--memory is {} MiB, but {}. Give at most {}M", asked / kMiB, has,
                    std::max(BudgetWithin(present), kBudgetMin) / kMiB));
  }
  if (asked > 0) {
    if (asked < kBudgetMin) return absl::InvalidArgumentError("--memory must be at least 16M");
    return asked;
  }
  const uint64_t budget = BudgetWithin(present);
  if (budget < kBudgetMin) return absl::InvalidArgumentError("too little memory to run: " + has);
  return machine.limit ? budget : std::min(budget, kBudgetWithoutALimit);
}

absl::Status CheckAddressSpace(uint64_t budget, size_t shards) {
  const size_t bytes = shards * MemoryPool::AddressesPerRegion(budget);
  void* trial = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (trial != MAP_FAILED) {
    munmap(trial, bytes);
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "{} threads need {} MiB of addresses for this --memory, though they use no more memory than "
      "that. Lift `ulimit -v`, and set vm.overcommit_memory to 0 or 1",
      shards, bytes / kMiB));
}

}  // namespace gimbal
