#pragma once

#include "coordinator/decide/context.h"
#include "coordinator/decide/roster.h"

namespace gimbal::coordination {

// Invariant: while servers on three machines are up, and one machine reaches both others, no
// recorded map lets a write be acknowledged on two. Call this before each batch is taken, so that
// it holds whatever the planners have chosen. See journal/writes-beside-a-full-third-machine.md.
//
// A tablet whose members are all on one machine first has a backup replaced by a server on a
// second, and refuses writes if none has room. One whose members share a machine gets one of these:
// - a log member on a third, if its copy can soon go there: a server there has room for it, or one
//   that was told to stop is expected back;
// - Tablet::third_machine_is_full otherwise, or if not even the new writes have room there.
void KeepWritesOnThreeMachines(const Context& context, const Roster& roster);

// Its members share a machine, and its log member's server has room for a whole copy.
bool CouldBeParted(const Context& context, const Tablet& tablet);

}  // namespace gimbal::coordination
