#pragma once

// Who takes the seats of a server that has been told to stop. See docs/installing.md.

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/decide/placement.h"

namespace gimbal::coordination {

// It is draining because it has been told to stop.
bool IsALeaver(const Context& context, ServerId id);

// The search for heirs, through one round of decisions.
class HeirSearch {
 public:
  HeirSearch(const Context& context, const Placement& placement);

  struct Result {
    // The tablet's next members, if it is to have others now.
    std::optional<Nodes> members;
    // The leaver stays a member, since any heir would be on a machine that has a copy already.
    // `members` then only pass its ownership on.
    bool lacks_an_heir = false;
  };
  // With `returns`, the heir is to be a stand-in.
  Result Find(const Tablet& tablet, NodeId leaver, bool returns) const;

 private:
  // With `may_overfill`, an heir need not have the room yet.
  std::optional<Nodes> Recruit(const Tablet& tablet, const Nodes& kept, bool returns,
                               bool may_overfill) const;
  bool IsAnyServerApartFrom(const Nodes& members) const;

  const Context& context_;
  const Placement& placement_;
  Nodes up_;
  Nodes unsteady_;
  // Those, and the servers that are accused.
  Nodes unfit_;
  // Three copies of everything fit on the servers that stay; and they do on three machines.
  const bool all_fit_;
  const bool all_fit_apart_;
};

// Tells each leaver, by ServerInfo::has_no_heir, when waiting will not get it out of its tablets.
class Heirless {
 public:
  explicit Heirless(const Context& context) : context_(context) {}

  // In each round, for every seat that a leaver has. `is_final` if it has no heir there.
  void NoteSeat(const Tablet& tablet, NodeId leaver, bool is_final);
  void EndRound();

  // These replace a member that has run out of memory. One that gives a leaver its seat back again
  // and again shows that the heir's room is misjudged, and the search for one then rests.
  void NoteReturns(const Tablet& old, const std::vector<Tablet>& parts);
  bool IsResting(const Tablet& tablet, NodeId leaver) const;

 private:
  const Context& context_;
  // Of this round: whether all the server's seats are final.
  std::map<ServerId, bool> seats_;
  std::map<ServerId, Instant> final_since_;

  struct Returns {
    int count = 0;
    Instant last_at;
  };
  // By the leaver, and the tablet's first slot.
  std::map<std::pair<ServerId, Slot>, Returns> returns_;
};

}  // namespace gimbal::coordination
