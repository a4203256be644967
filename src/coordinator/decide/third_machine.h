#pragma once

#include "coordinator/decide/context.h"
#include "coordinator/decide/roster.h"

namespace gimbal::coordination {

// Sets Tablet::third_machine_is_full where a tablet's copies share a machine, a third machine has a
// server that is up, and no such server has room for the tablet. Clears it everywhere else.
// A machine that only waits for a planned restart sets none, so that a rolling one fails no write.
//
// Call it last in a round, so that the map which brings a tablet to two machines also says this.
void NoteFullThirdMachines(const Context& context, const Roster& roster);

}  // namespace gimbal::coordination
