#pragma once

// A move goes in waves: a part of its range changes its owner just before that part's data comes,
// so that only reads of that part can miss. See docs/operations.md, and journal/moving-in-waves.md.
//
// The range is split once, at the start, since a split pauses all the slots of its tablet. Each
// piece then stays queued on its old members until its wave begins.

#include <optional>
#include <set>
#include <vector>

#include "coordinator/move/course.h"

namespace gimbal::coordination {

// Chooses the legs' way, cuts them into waves, makes them a step of the operation, and adds them to
// `departures`. Of `wishes`, only the way, the waves and the cap count.
void AddStep(const Context& context, std::vector<Leg> legs, const MoveRequest& wishes,
             Operation& operation, Departures& departures);

// What must replace the queued tablets whose turn has come. `held` have to keep their owners.
std::vector<Tablet> BeginWaves(const Context& context, Operation& operation,
                               const std::set<Slot>& held);

// The bytes that its members, or those that it is queued for, have yet to be sent.
double BytesLeft(const Context& context, const Tablet& tablet);
// Some member has not reported a complete copy.
bool IsFilling(const Context& context, const Tablet& tablet);
// Another drain, or a cause of higher priority, waits for it to arrive: a server that holds it is
// drained, or about to stop; or its copies could be parted. Neither a cap, nor a pause, nor other
// tablets then hold it back.
bool IsAwaited(const Context& context, const Tablet& tablet);

}  // namespace gimbal::coordination
