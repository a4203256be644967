#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/decide/memory_account.h"

namespace gimbal::coordination {

// The same owner and the same backups, in either order.
bool IsSameTeam(const Nodes& a, const Nodes& b);
// Whether neighbouring tablets with these members differ only in their shards.
bool AreInOneRange(const Nodes& a, const Nodes& b);

// What some slots mean for each server that has a copy.
struct Burden {
  // Work, in reads a second. An idle cluster is taken to have a few for every slot.
  double as_owner = 0;
  double as_backup = 0;
  double bytes = 0;
  // The bytes, with a little for each slot, so that an empty cluster is even too.
  double weight = 0;
  // The parts of `as_owner` and `as_backup` that all the server's threads share.
  double at_connections = 0;
  double at_backups_connections = 0;

  Burden operator+(const Burden& b) const {
    return {as_owner + b.as_owner,
            as_backup + b.as_backup,
            bytes + b.bytes,
            weight + b.weight,
            at_connections + b.at_connections,
            at_backups_connections + b.at_backups_connections};
  }
  Burden operator-(const Burden& b) const {
    return {as_owner - b.as_owner,
            as_backup - b.as_backup,
            bytes - b.bytes,
            weight - b.weight,
            at_connections - b.at_connections,
            at_backups_connections - b.at_backups_connections};
  }
};

// What a server carries, once the moves under way have ended.
struct Share {
  double budget = 1;
  // All as in Burden.
  double weight = 0;
  double work = 0;
  double owners_work = 0;
  // Here and in `copying`, capped moves do not count, since they leave the server time to spare.
  int tablets_filling = 0;
  double weight_filling = 0;

  struct Shard {
    double weight = 0;
    double work = 0;
    double owners_work = 0;
    // As the tablets are owned now, whatever the moves under way will change.
    double work_now = 0;
    // Tablets being copied, to it or from it.
    int copying = 0;
  };
  std::vector<Shard> shards;
  // How many tablets it has in common with each peer.
  std::map<ServerId, int> peers;
};

// Every server's share, counted from the draft for one round of decisions.
class Census {
 public:
  explicit Census(const Context& context);

  // Keep it in step with what is decided, or being considered.
  void Add(const Tablet& tablet) {
    Count(tablet, 1);
    memory_.Count(tablet, 1);
  }
  void Remove(const Tablet& tablet) {
    Count(tablet, -1);
    memory_.Count(tablet, -1);
  }

  const Share& Of(ServerId id) const { return shares_.at(id); }
  Burden BurdenOf(SlotRange slots) const;
  // Of all the slots.
  const Burden& total() const { return total_; }
  double work_of_a_shard() const { return work_of_a_shard_; }
  double weight_of_a_shard() const { return weight_of_a_shard_; }
  // By how much a second's work differs from that rate by chance, as a standard deviation.
  double DeviationOf(double work) const;
  bool HasRequests() const { return credence_ > 0; }
  // In a cluster at half of its capacity, a shard with that much work is saturated.
  bool IsOverload(double work) const;
  bool IsOverloaded(NodeId id) const { return IsOverload(Of(id.server).shards[id.shard].work); }
  // Weight for each byte of its budget, were it to take `more`.
  double Fullness(ServerId id, double more = 0) const;
  // What it would be for each willing server, if they held everything evenly.
  double mean_fullness() const { return mean_fullness_; }
  // Those of the tablet that ends just before this slot. Empty if none does.
  const Nodes& MembersBefore(Slot slot) const;
  // Orders the members that could take over a tablet from its owner, best first. When a range is
  // taken over tablet by tablet, each gets one stretch of it, and they end up evenly loaded.
  double RankAsHeir(ServerId id, const Tablet& tablet) const;
  // Whether the two shards have a tablet in common.
  bool AreLinked(NodeId a, NodeId b) const {
    return links_.contains({std::min(a, b), std::max(a, b)});
  }
  const MemoryAccount& memory() const { return memory_; }

 private:
  // The tablets after one that are in its range, and how much more they are to an owner than to a
  // backup.
  struct Rest {
    Nodes members;
    size_t first = 0;
    size_t end = 0;
    double work = 0;
  };

  void Count(const Tablet& tablet, int sign);
  double WorkOfTheRest(const Tablet& tablet) const;

  const Context& context_;
  const double slot_weight_;
  MemoryAccount memory_;
  absl::flat_hash_map<ServerId, Share> shares_;
  // How many tablets each two shards have in common; the lower id is first.
  absl::flat_hash_map<std::pair<NodeId, NodeId>, int> links_;
  // By the slot after the tablet's last.
  absl::flat_hash_map<size_t, Nodes> members_before_;
  // As last asked for. A range may have thousands of tablets, and they are asked about in turn.
  mutable Rest rest_;
  // From 0 in an idle cluster to 1 in a busy one: how much the reported requests count.
  double credence_ = 0;
  double assumed_work_of_a_slot_ = 0;
  double work_of_a_request_ = 1;
  Burden total_;
  double work_of_a_shard_ = 0;
  double weight_of_a_shard_ = 0;
  double mean_fullness_ = 0;
};

}  // namespace gimbal::coordination
