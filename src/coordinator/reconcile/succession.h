#pragma once

// Which of a tablet's members go on after a fault, and which of them is to own it.

#include <optional>

#include "coordinator/placement/context.h"
#include "coordinator/placement/placement.h"

namespace gimbal::coordination {

size_t CountComplete(const Tablet& tablet, const Nodes& nodes);

// Returns the best surviving members, owner first, followed by new ones. Returns nothing if no
// three reach each other.
std::optional<Nodes> ChooseMembers(const Context& context, const Placement& placement,
                                   const Tablet& tablet);

// Like ChooseMembers(), for when a loss is accepted. While servers came back one by one, repair may
// have proposed members that hold nothing. The servers whose disks have the tablet are preferred to
// those, since any other would need room for it beside all that it has loaded.
std::optional<Nodes> ChooseMembersAfterLoss(const Context& context, const Placement& placement,
                                            const Tablet& tablet);

// Returns the members that stay when `member` is removed, owner first.
Nodes KeptWithout(const Context& context, const Census& census, const Tablet& tablet,
                  NodeId member);

}  // namespace gimbal::coordination
