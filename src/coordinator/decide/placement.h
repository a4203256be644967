#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "coordinator/decide/census.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/machine_cuts.h"

namespace gimbal::coordination {

// Bounds heartbeats, connections, and the chance that three crashes hit one tablet; and is still
// enough for a repair to run in parallel.
inline constexpr size_t kPeersMax = 16;

using Servers = std::vector<const ServerInfo*>;
// By host and then name, with numbers in their numerical order.
void SortByAddress(Servers& servers);

// How badly some copies would fail together: pairs in one zone, and, worse, pairs on one host.
int Crowding(const Context& context, const Nodes& nodes);
// Only a failure, or an operator's force or maintenance, may bring this about.
bool IsOnFewerMachines(const Context& context, const Nodes& members, const Nodes& than);
bool SharesAMachineWith(const Context& context, NodeId node, const Nodes& others);
// No kCopies of the willing servers are less crowded than this.
int LeastCrowding(const Context& context);

// What a policy wants: these members, owner first, for some slots of one tablet.
struct Target {
  SlotRange slots;
  Nodes members;
  std::string reason;
};

// Chooses servers and shards for copies, through one round of decisions.
class Placement {
 public:
  explicit Placement(const Context& context);

  // The first shard of each server that has been told to stop.
  const Nodes& leavers() const { return leavers_; }
  Census& census() { return census_; }
  const Census& census() const { return census_; }
  const MachineCuts& cuts() const {
    return cuts_ ? *cuts_ : cuts_.emplace(context_, context_.Willing());
  }

  enum class Need {
    // Only a willing server with room.
    kOptional,
    // In place of a member that cannot finish: a willing server that would accept the copy, even
    // with little room left.
    kRelief,
    // Without it the tablet cannot serve, so any live server that reaches the others is taken.
    kVital,
    // The same, for a member that will copy nothing, and so adds its machine even without room.
    kStandIn,
  };

  // Adds servers to `members`, none of `avoid`, until there are kCopies, for some of `old`'s slots.
  std::optional<Nodes> Complete(const Tablet& old, SlotRange slots, Nodes members, Need need,
                                const Nodes& avoid = {}) const;

  // The best of `candidates` to join `members`, whatever links are broken.
  std::optional<ServerId> BestOf(const Servers& candidates, const Tablet& old,
                                 const Nodes& members) const;

  // A copy belongs to a shard, so a server that has one of `old` keeps that shard. Otherwise it is
  // one that has little to do, and if possible is linked to the other members already.
  NodeId BackupShard(ServerId server, const Tablet& old) const {
    return BackupShard(server, old, old.members);
  }
  NodeId OwnerShard(ServerId server, const Tablet& old) const;

  // Gives a range to these servers, owner first, and deals its tablets to their shards by load. A
  // hot tablet may be split among its new owner's shards. The census is left as it was.
  std::vector<Target> Deal(SlotRange slots, const Nodes& servers, bool may_split);

  // The members once `owner` has taken over. A newcomer replaces the old owner, unless it shares a
  // zone or a host with a backup.
  Nodes HandOver(const Tablet& old, NodeId owner) const;

  // Whether a tablet with these members would give any of them more peers than the bound.
  bool StrainsPeers(const Nodes& members) const;

  // Without zones, machines with neighbouring addresses are the likeliest to share a rack. This
  // says whether three members lie within a quarter of the cluster's addresses.
  bool AreNeighbours(const Nodes& members) const;

 private:
  // Lower is better, and earlier fields matter more.
  struct Rank {
    bool unheard = false;
    // The tablet does not serve, and this one has a broken link. So it may well have others, and
    // each that is tried prolongs the outage.
    bool is_cut_off = false;
    // Some server might put the copy on another machine, and this one would not, or has no room.
    bool adds_no_machine = false;
    bool shaky = false;
    // The share of its budget by which the copy would cut into its room to serve.
    double overflow = 0;
    bool draining = false;
    bool limping = false;
    int crowding = 0;
    Pace pace = Pace::kBrisk;
    bool lacks_most = false;
    bool among_neighbours = false;
    bool strains_peers = false;
    // A stand-in copies nothing, so its seats need not be spread, and writes to few peers batch.
    ptrdiff_t new_links = 0;
    // How many portions of copying it has been given already. The last filler decides the end.
    int portions = 0;
    // The slots before these are on other servers, so the map would get one more range.
    bool begins_a_range = false;
    double burden = 0;
    // It could be given the copy even if that were not vital.
    bool fit = false;

    auto operator<=>(const Rank&) const = default;
  };

  struct Vacancy {
    const Tablet& old;
    SlotRange slots;
    // Those that are seated already.
    const Nodes& members;
    Need need;
    // Of one copy: by the memory account, and by the census.
    double size;
    double weight;
    bool is_for_a_limper;
  };

  // `work_share` is how far the choice goes by the shards' work, and not by their data.
  NodeId ChooseShard(ServerId server, const Tablet& old, const Nodes& partners,
                     double work_share) const;
  NodeId BackupShard(ServerId server, const Tablet& old, const Nodes& partners) const;
  std::optional<ServerId> Recruit(const Vacancy& seat, const Nodes& avoid) const;
  // Nothing if it must not be recruited.
  std::optional<Rank> RankOf(ServerId id, const Vacancy& seat) const;
  double BurdenWith(ServerId id, double weight) const;
  int PortionsOf(ServerId id, const Vacancy& seat) const;
  bool ContinuesARange(SlotRange slots, const Nodes& members, double weight) const;

  const Context& context_;
  Census census_;
  const int least_crowding_;
  // The weight that one server is given to fill before others have had as much.
  const double portion_;
  std::vector<ServerId> live_;
  // Of the live servers.
  size_t machines_ = 0;
  Nodes leavers_;
  // Those of them that could take no seat any more.
  Nodes stopped_;
  // Few rounds need it.
  mutable std::optional<MachineCuts> cuts_;
  // The places of the live servers that have no zone, in order of address.
  absl::flat_hash_map<ServerId, size_t> places_;
};

}  // namespace gimbal::coordination
