#pragma once

// Moving data into and out of a cluster while it serves.

#include <absl/status/statusor.h>

#include <filesystem>
#include <functional>

#include "tools/transfer/cluster/batch_sender.h"

namespace gimbal::transfer {

struct Tally {
  // Counts records or, when importing a file of commands, commands.
  uint64_t records = 0;
  uint64_t bytes = 0;
  // How many keys had a type or size that Gimbal does not hold, and an example of them.
  uint64_t unsupported = 0;
  std::string unsupported_example;
};

struct Options {
  BatchSenderOptions cluster;
  // Keys that the cluster has already are left alone.
  bool keep_existing = false;
  // Called often, with a share from 0 to 1.
  std::function<void(double done, const Tally&)> on_progress;
};

// Each key is as it was at some moment during the backup; one that existed throughout is there.
// A collection of over 200,000 elements or 5 MiB is as a scan of it would see it.
// The file appears only once it is whole and synced.
absl::StatusOr<Tally> Backup(const Options& options, const std::filesystem::path& file);

// Checks the whole file before it writes anything. Keys get new versions.
absl::StatusOr<Tally> Restore(const Options& options, const std::filesystem::path& file);

// Deletes every key that existed when it began. One that is written meanwhile may stay or go.
absl::StatusOr<Tally> Flush(const Options& options);

// The strings, hashes, sets and sorted sets of database 0 of a Redis, or of all of a Redis Cluster.
// Fails if that cluster's slots have other owners at the end.
absl::StatusOr<Tally> ImportRedis(const Options& options, const Endpoint& source,
                                  const client::Login& login);

// Imports a file of commands, as for `redis-cli --pipe`. The commands of one slot keep their order.
absl::StatusOr<Tally> ImportCommands(const Options& options, const std::filesystem::path& file);

}  // namespace gimbal::transfer
