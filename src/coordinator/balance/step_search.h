#pragma once

// The balancer's search for one step. It serves both levels of placement: slots are placed on
// servers, and each server's slots are then dealt to its shards.
//
// Every step is judged by one cost: how uneven work and data are, how large the map is, and how
// many peers there are. A step is taken only if it lowers that cost by more than its own price, so
// under a steady load the steps come to an end. A step among shards changes nothing that the level
// of servers counts. See journal/placing-slots-on-servers.md.

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/balance/levels.h"
#include "coordinator/balance/plan.h"

namespace gimbal::coordination {

// What a backup does for a write is only an estimate, so the work of owners is evened out too.
enum Quantity : size_t { kWork, kData, kOwnersWork, kQuantities };

Levels LevelsOfServers(const Plan& plan, Quantity quantity);
Levels LevelsOfShards(const Plan& plan, const Servers& servers, Quantity quantity);

// A *unit* is a server, or a shard if the search is within one server. A *run* is neighbouring
// slots that are free to move and have the same units, with the same one as owner.
class StepSearch {
 public:
  // Among the servers, or among the shards of one. It is valid until the plan takes a step.
  StepSearch(Plan& plan, const ServerInfo* within);

  // Each adds the best step of its kind to the plan, and returns false if none is worth its price.
  // This one brings the unit nearer to its share.
  bool Level(NodeId unit, Quantity quantity);
  // This one gives the slot's run to the units of a neighbour.
  bool Gather(Slot slot);

 private:
  // What the slots of a run before `end` add up to.
  struct Prefix {
    size_t end = 0;
    Burden burden;
    bool splits_a_tablet = false;
  };
  struct Run {
    SlotRange slots;
    Nodes units;
    int tablets = 0;
    // Where it may be cut, from its beginning to its end.
    std::vector<Prefix> prefixes;
    // The units of the slots before and after it; none at the ends of the map.
    Nodes before;
    Nodes after;
  };
  struct Candidate {
    double gain = 0;
    SlotRange slots;
    Nodes from;
    Nodes to;
  };
  // A unit whose role a step changes. Each role is gained (1), lost (-1) or neither.
  struct Change {
    NodeId unit;
    int owns = 0;
    int backs = 0;
    std::array<const Levels::Level*, kQuantities> levels{};
    bool is_a_shard = false;

    double Amount(Quantity quantity, const Burden& burden) const {
      if (quantity == kData) return (owns + backs) * burden.weight;
      if (quantity == kOwnersWork) return is_a_shard ? 0 : owns * burden.as_owner;
      const double work = owns * burden.as_owner + backs * burden.as_backup;
      if (!is_a_shard) return work;
      return work - owns * burden.at_connections - backs * burden.at_backups_connections;
    }
  };
  using Changes = absl::InlinedVector<Change, 2 * kCopies>;
  struct Purpose {
    NodeId unit;
    Quantity quantity;
    // Of the change that it needs.
    int sign = 0;
  };

  NodeId UnitOf(NodeId member) const;
  Nodes UnitsAt(Slot slot) const;
  Run RunAt(Slot slot) const;
  std::vector<Run> RunsOf(const std::vector<NodeId>& units, std::optional<NodeId> beside) const;
  std::vector<Nodes> TeamsOwnedBy(const std::vector<NodeId>& takers) const;
  std::vector<Nodes> TargetsFor(const Run& run, const std::vector<NodeId>& takers) const;

  bool IsAllowed(const Run& run, const Nodes& to) const;
  Changes ChangesOf(const Nodes& from, const Nodes& to) const;
  double CostOfPeers(const Run& run, const Nodes& to, bool is_whole) const;
  double CostOfRuns(const Run& run, SlotRange slots, const Nodes& to) const;
  double GainInEvenness(const Changes& changes, const Burden& burden) const;
  void Consider(const Run& run, const Nodes& to);

  bool TakeTheBest();
  bool Take(const Candidate& candidate);
  std::string ReasonFor(const Candidate& candidate) const;

  Plan& plan_;
  const Context& context_;
  const ServerInfo* within_;
  std::array<Levels, kQuantities> levels_;
  // None while gathering.
  std::optional<Purpose> purpose_;
  std::vector<Candidate> candidates_;
};

}  // namespace gimbal::coordination
