#pragma once

// Moving data into and out of a cluster while it serves.

#include <absl/status/statusor.h>

#include <bitset>
#include <filesystem>
#include <functional>

#include "transfer/cluster/courier.h"
#include "transfer/tally.h"

namespace gimbal::transfer {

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
  // Nobody else writes to these keys, so a load that is repeated undoes nothing and needs no name.
  bool is_only_writer = false;
  // Called often, by one thread at a time, with a share from 0 to 1.
  std::function<void(double done, const Tally&)> on_progress;
};

// Each slot is as it was at one moment during the backup.
// The file appears only once it is whole and synced.
absl::StatusOr<Tally> Backup(const Options& options, const std::filesystem::path& file);

struct RestoreOrder {
  // Backups and salvages. Several must be of one cluster, and each key comes from the newest.
  std::vector<std::filesystem::path> files;
  std::bitset<kSlotCount> slots = std::bitset<kSlotCount>().set();
  // Without this, salvages are refused unless a backup comes with them.
  bool has_no_backup = false;
};

// Checks every file before it writes anything. The keys get new versions.
absl::StatusOr<Tally> Restore(const Options& options, const RestoreOrder& order);

// Deletes every key that existed when it began. One that is written meanwhile may stay or go.
absl::StatusOr<Tally> Flush(const Options& options);
absl::StatusOr<Tally> FlushSlots(const Options& options, std::span<const Slot> slots);

// Database 0 of a Redis, or of all of a Redis Cluster. The tally has whatever Gimbal cannot hold.
// It fails unless it can tell that it has seen every key.
absl::StatusOr<Tally> ImportRedis(const Options& options, const Endpoint& source,
                                  const client::Login& login);

}  // namespace gimbal::transfer
