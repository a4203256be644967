#pragma once

// The rule: while servers on three machines run, no step takes a tablet's data or its new writes
// off the third. See journal/keeping-the-third-machine.md.
//
// A step leaves the holders that it drops as donors, so the rule can be read off one tablet: its
// members may not share a machine while a donor that is fit to serve is on a machine that has none.
// The same words keep the second machine while the third is down.

#include <optional>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// Whether these members share a machine, and lack one that the rule keeps for `holder`'s sake. It
// keeps none for a server that has stopped, that is in maintenance or that an operator has drained
// by force, nor in a cluster of one or two machines.
bool LackTheMachineOf(const Context& context, const Nodes& members, ServerId holder);

// Whether these members would leave out the machine at one end of a broken link, while a server on
// a third has been told to stop and is expected back. That machine can be the hub. The tablet waits
// for it, without serving if need be, since fewer crashes would lose what had been taken off that
// end.
bool MustAwaitAHub(const Context& context, const Tablet& tablet, const Nodes& members);

// A donor that must be a member again, before the tablet may settle and so free its copy.
std::optional<NodeId> FindStrandedDonor(const Context& context, const Tablet& tablet);

// `next`, which succeeds `old`, if it keeps the rule. Otherwise a proposal of no operation, in
// which each stranded donor has the seat of a backup that shared a machine.
Tablet KeepingMachines(const Context& context, const Tablet& old, Tablet next);

}  // namespace gimbal::coordination
