#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <span>
#include <string_view>
#include <vector>

#include "transfer/transfer.h"

namespace gimbal::transfer {

// Takes valid runs with the records and pages of one slot, each once and in any order, and returns
// what it has used. Several threads call it at once.
using UseSlot = absl::FunctionRef<absl::StatusOr<Tally>(std::span<const std::string_view> runs)>;

// Shows `use` each of the slots, as it was at one moment. Those that are large wait in a file
// beside that one until they are whole.
absl::StatusOr<Tally> ReadSnapshots(const Options& options, std::vector<Slot> slots,
                                    const std::filesystem::path& beside, UseSlot use);

// What following asks of a cluster, unless its keys are to be overwritten.
absl::Status CheckIsEmpty(Options options);

// Gives the keys in such runs, a large collection as its parts and then its tag. One that lacks a
// page is left out, and the tally names it.
Tally VisitKeysOfSlot(std::span<const std::string_view> runs,
                      absl::FunctionRef<void(const Record&)> visit);

}  // namespace gimbal::transfer
