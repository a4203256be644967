#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "coordinator/decide/census.h"
#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// Bounds heartbeats, connections, and the chance that three crashes hit one tablet; and is still
// enough for a repair to run in parallel.
inline constexpr size_t kPeersMax = 16;

// How badly some copies would fail together: pairs in one zone, and, worse, pairs on one host.
int Crowding(const Context& context, const Nodes& nodes);
// Only a failure, a server that is told to stop, or an operator's force may bring this about.
bool IsOnFewerMachines(const Context& context, const Nodes& members, const Nodes& than);
// No kCopies of the willing servers are less crowded than this.
int LeastCrowding(const Context& context);

// Chooses servers and shards for copies, through one round of decisions.
class Placement {
 public:
  explicit Placement(const Context& context);

  // The first shard of each server that has been told to stop.
  const Nodes& leavers() const { return leavers_; }
  Census& census() { return census_; }
  const Census& census() const { return census_; }

  enum class Need {
    // Only a willing server with room.
    kOptional,
    // In place of a member that cannot finish: a willing server that would accept the copy, even
    // with little room left.
    kRelief,
    // Without it the tablet cannot serve, so any live server that reaches the others is taken.
    kVital,
  };

  // Adds servers to `members`, none of `avoid`, until there are kCopies, for some of `old`'s slots.
  std::optional<Nodes> Complete(const Tablet& old, SlotRange slots, Nodes members, Need need,
                                const Nodes& avoid = {}) const;

  // A copy belongs to a shard, so a server that has one of `old` keeps that shard. Otherwise it is
  // the one with least to do in that role.
  NodeId BackupShard(ServerId server, const Tablet& old) const;
  NodeId OwnerShard(ServerId server, const Tablet& old) const;

  // The members once `owner` has taken over. A newcomer replaces the old owner, unless it shares a
  // zone or a host with a backup.
  Nodes HandOver(const Tablet& old, NodeId owner) const;

  // Whether a tablet with these members would give any of them more peers than the bound.
  bool StrainsPeers(const Nodes& members) const;

 private:
  // Lower is better, and earlier fields matter more.
  struct Rank {
    bool unheard = false;
    bool shaky = false;
    // Some server might put the copy on another machine, and this one would not, or has no room.
    bool adds_no_machine = false;
    // The share of its budget by which the copy would cut into its room to serve.
    double overflow = 0;
    bool draining = false;
    bool limping = false;
    int crowding = 0;
    bool lacks_most = false;
    bool strains_peers = false;
    double burden = 0;

    auto operator<=>(const Rank&) const = default;
  };

  std::optional<ServerId> Recruit(const Tablet& old, SlotRange slots, const Nodes& members,
                                  Need need, const Nodes& avoid) const;

  const Context& context_;
  Census census_;
  std::vector<ServerId> live_;
  // Of the live servers.
  size_t machines_ = 0;
  Nodes leavers_;
};

}  // namespace gimbal::coordination
