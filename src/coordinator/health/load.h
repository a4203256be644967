#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "coordinator/admin.h"
#include "protocol/cluster_map.h"
#include "protocol/report_messages.h"

namespace gimbal::coordination {

// What some slots' requests cost their members each second. The unit is a stock client's read.
struct Work {
  // On the thread of the shard that is the owner, and on that of each backup.
  double owner = 0;
  double backup = 0;
  // Multiplexed reads, which all the shards of the member's server share.
  double owner_shared = 0;
  double backup_shared = 0;

  double OnShard(bool as_owner) const { return as_owner ? owner : backup; }
  double Shared(bool as_owner) const { return as_owner ? owner_shared : backup_shared; }
  double Total() const { return owner + owner_shared + (kCopies - 1) * (backup + backup_shared); }

  void Add(const Work& other, double times = 1) {
    owner += times * other.owner;
    backup += times * other.backup;
    owner_shared += times * other.owner_shared;
    backup_shared += times * other.backup_shared;
  }
};

// The size and the traffic of one copy of some slots.
struct Usage {
  Traffic traffic;
  uint64_t records = 0;
  uint64_t key_value_bytes = 0;
  // The memory that a new copy would need. It leaves out garbage, which comes and goes.
  uint64_t memory_bytes = 0;
  // It leaves out the writes that add a record. Those are mostly a bulk load's, which has gone on
  // to other slots before a move could help.
  Work work;
  // By how much `memory_bytes` rose each second, between the last two reports.
  double growth = 0;
};

// Each slot's size and smoothed request rate, as its members have reported them.
class Load {
 public:
  // `map` may be old or empty.
  void Take(NodeId from, const LoadReport& report, const ClusterMap& map);

  Usage Of(SlotRange slots) const;

 private:
  // Writes in each second.
  struct Writes {
    double inserts = 0;
    double overwrites = 0;
  };
  // What the owner's count of reads does not tell. The backups' are of all of them together.
  struct Reads {
    double owner_multiplexed = 0;
    double backups_direct = 0;
    double backups_multiplexed = 0;
  };
  struct Reported {
    Usage usage;
    Writes writes;
    // A second, and as counted since the owner's last report.
    Reads reads;
    Reads reads_counted;
    std::optional<NodeId> by;
    bool is_by_a_new_owner = false;
  };

  void Count(const SlotReads& reads);

  void TakeTraffic(const SlotLoad& load, uint64_t added, double seconds, double weight,
                   Reported& slot);

  // Empty until the first report.
  std::vector<Reported> slots_;
  Writes all_writes_;
};

}  // namespace gimbal::coordination
