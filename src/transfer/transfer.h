#pragma once

// Moving data into and out of a cluster while it serves.

#include <absl/status/statusor.h>

#include <bitset>
#include <filesystem>
#include <functional>

#include "transfer/cluster/courier.h"

namespace gimbal::transfer {

struct Tally {
  // Or commands, from a file of those.
  uint64_t records = 0;
  uint64_t bytes = 0;
  // Keys of a type or size that Gimbal does not hold, and one of them.
  uint64_t unsupported = 0;
  std::string unsupported_example;
  // Keys of the source that are not in its database 0.
  uint64_t in_other_databases = 0;
};

// Which of the keys that the cluster has already are left alone.
enum class Keep : uint8_t {
  kNone,
  kExisting,
  // Those whose version is not below the record's. Only one cluster's versions can be compared.
  kNewer,
};

struct Options {
  CourierOptions cluster;
  Keep keep = Keep::kNone;
  // Called often, with a share from 0 to 1.
  std::function<void(double done, const Tally&)> on_progress;
};

// Each key is as it was at some moment during the backup; one that existed throughout is there.
// The file appears only once it is whole and synced.
absl::StatusOr<Tally> Backup(const Options& options, const std::filesystem::path& file);

// Checks the whole file before it writes anything. It restores only the keys of `slots`, and gives
// them new versions.
absl::StatusOr<Tally> Restore(const Options& options, const std::filesystem::path& file,
                              const std::bitset<kSlotCount>& slots);

// Deletes every key that existed when it began. One that is written meanwhile may stay or go.
absl::StatusOr<Tally> Flush(const Options& options);

// The strings and hashes of database 0 of a Redis, or of all of a Redis Cluster. Fails if that
// cluster is migrating a slot at the start or at the end, or its slots have other owners by then.
absl::StatusOr<Tally> ImportRedis(const Options& options, const Endpoint& source,
                                  const client::Login& login);

// A file of commands, as for `redis-cli --pipe`. Those of one slot keep their order.
absl::StatusOr<Tally> ImportCommands(const Options& options, const std::filesystem::path& file);

}  // namespace gimbal::transfer
