#pragma once

// Saves the writes that lie above a recovery's cuts, before they are given up. See "After a loss"
// in docs/architecture.md.

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/slot.h"
#include "client/resp_reader.h"
#include "gimbal/client.h"
#include "io/net/address.h"

namespace gimbal::transfer {

struct Fragments {
  SlotRange slots;
  Version cut{};
  // The shards that have records above the cut, and those that have the state at it.
  std::vector<Endpoint> holders;
  std::vector<Endpoint> sources;
};

// The reply lasts until the next call.
using AskShard = absl::FunctionRef<absl::StatusOr<const RespValue*>(
    const Endpoint& shard, std::span<const std::string> command)>;

// Gives `take` the records above `after` of every copy that the shard has of the slot.
absl::Status DumpSlot(AskShard ask, const Endpoint& shard, Slot slot, Version after,
                      absl::FunctionRef<void(std::string_view run, bool ends_a_copy)> take);

// Gives `save` a run of records for each slot, as a salvage has them: the newest of each key that
// was written after its cut. A deletion is a record that has expired. Returns the number of keys.
// It holds one slot's fragments in memory at a time.
absl::StatusOr<uint64_t> GatherFragments(std::span<const Fragments> all, AskShard ask,
                                         absl::FunctionRef<absl::Status(std::string_view)> save);

// The same, from real servers into a new backup file.
absl::StatusOr<uint64_t> Salvage(std::span<const Fragments> all, const client::Login& login,
                                 const std::filesystem::path& file);

}  // namespace gimbal::transfer
