#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "coordinator/placement/census.h"
#include "coordinator/placement/context.h"

namespace gimbal::coordination {

// A shard's peers are the shards that it shares a tablet with. This bounds its pings and
// connections, and the chance that three crashes hit one tablet.
inline constexpr size_t kPeersMax = 16;

// How badly some copies would fail together: pairs in one zone, and, worse, pairs on one host.
int Crowding(const Context& context, const Nodes& nodes);
// Returns a lower bound on the Crowding() of any kCopies willing servers.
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
    // Only a willing server with room is taken.
    kOptional,
    // The copy replaces a member that cannot finish. Any willing server that would accept it is
    // taken, even with little room left.
    kRelief,
    // Without the copy the tablet cannot serve, so any live server that reaches the others is
    // taken.
    kVital,
  };

  // Adds servers to `members`, none of `avoid`, until there are kCopies, for some of `old`'s slots.
  std::optional<Nodes> Complete(const Tablet& old, SlotRange slots, Nodes members, Need need,
                                const Nodes& avoid = {}) const;

  // A copy belongs to a shard, so a server that has one of `old` keeps that shard. Otherwise it is
  // the one with least to do in that role. For a backup, each of `others` that would be a new peer
  // counts as more to do.
  NodeId BackupShard(ServerId server, const Tablet& old, const Nodes& others) const;
  NodeId OwnerShard(ServerId server, const Tablet& old) const;

  // The members once `owner` has taken over. A newcomer replaces the old owner, unless it shares a
  // zone or a host with a backup.
  Nodes HandOver(const Tablet& old, NodeId owner) const;

  // Whether a tablet with these members would give any of them more peers than the bound.
  bool StrainsPeers(const Nodes& members) const;
  // How many pairs of these members share no tablet yet.
  size_t CountNewPeers(const Nodes& members) const;

 private:
  // Lower is better, and earlier fields matter more.
  struct Rank {
    bool unheard = false;
    bool shaky = false;
    // The share of the server's budget by which the copy would cut into its room to serve.
    double overflow = 0;
    bool draining = false;
    bool limping = false;
    int crowding = 0;
    bool lacks_most = false;
    bool strains_peers = false;
    // A repair lasts as long as its busiest target's part, so no server gets more of it than the
    // others for being empty. Copies count in pairs, since a second may bring no new peers.
    int pairs_filling = 0;
    double burden = 0;

    auto operator<=>(const Rank&) const = default;
  };

  std::optional<NodeId> Recruit(const Tablet& old, SlotRange slots, const Nodes& members, Need need,
                                const Nodes& avoid) const;

  const Context& context_;
  Census census_;
  // What a new peer counts for, in the units of Census::Weight().
  double peer_weight_ = 0;
  std::vector<ServerId> live_;
  Nodes leavers_;
};

}  // namespace gimbal::coordination
