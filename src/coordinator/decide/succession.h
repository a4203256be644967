#pragma once

// Which of a tablet's members go on after a fault, and which of them is to own it.

#include <optional>

#include "coordinator/decide/context.h"
#include "coordinator/decide/placement.h"

namespace gimbal::coordination {

size_t CountComplete(const Tablet& tablet, const Nodes& nodes);

// A tablet can serve with one link broken, if its owner is the member that has no end of it: the
// hub. These are its members in that order, if it could. See journal/a-hub-beside-a-broken-link.md.
std::optional<Nodes> AroundAHub(const Context& context, const Tablet& tablet);
// Apart from its links to the other members.
bool MayBeAHub(const Context& context, const Tablet& tablet, NodeId member);

// Two of its members and a recruit with room, on three machines of which two are cut apart. The hub
// comes first, and may be the recruit.
std::optional<Nodes> ApartAroundAHub(const Context& context, const Placement& placement,
                                     const Tablet& tablet);

// For a filler that lacks memory: the members with a donor in its place, if that keeps a machine
// and nothing would take the seat from it again at once. It may be the end of a broken link, or a
// leaver whose machine cannot hold everything without it.
std::optional<Nodes> BackToADonor(const Context& context, const Census& census,
                                  const Tablet& tablet, NodeId filler);

// The best survivors, owner first, and then recruits that reach them; or AroundAHub() or else
// ApartAroundAHub(), if that is on more machines or a recruit lacks room. Failing all, any recruit
// that gives it a hub.
std::optional<Nodes> ChooseMembers(const Context& context, const Placement& placement,
                                   const Tablet& tablet);

// The same when a loss is accepted. While servers came back one by one, repair may have proposed
// members that hold nothing. The servers whose disks have the tablet are preferred to those, since
// any other would need room for it beside all that it has loaded.
std::optional<Nodes> ChooseMembersAfterLoss(const Context& context, const Placement& placement,
                                            const Tablet& tablet);

// A move's extra members may share machines with the others, so three that were chosen from them
// may too. This exchanges such a one for another member or for a recruit, if that gains a machine.
// Two complete copies stay, and so does the owner unless it is filling. The balancer's target gives
// way for a zone, too.
Nodes KeptApart(const Context& context, const Placement& placement, const Tablet& tablet,
                Nodes chosen);

// Those that go on without `member`, owner first.
Nodes KeptWithout(const Context& context, const Census& census, const Tablet& tablet,
                  NodeId member);

}  // namespace gimbal::coordination
