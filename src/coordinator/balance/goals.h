#pragma once

// What the balancer works towards, most important first. Each function adds steps to the plan for
// as long as it has any to offer and the plan may take them.

#include <absl/status/status.h>

#include <set>

#include "coordinator/balance/levels.h"
#include "coordinator/balance/plan.h"
#include "coordinator/balance/step_search.h"

namespace gimbal::coordination {

// Moves other copies off the servers where a repair waits for memory. That is the only way on when
// all the room is on servers that are members of the waiting tablet already.
void PlanRoomForRepairs(Plan& plan);

// Whether some tablet is on fewer than three machines, though willing servers are on three.
bool HasCopiesToPart(const Context& context);
// Gives each such tablet, or as much of it as fits, a copy on another machine.
void PlanParting(Plan& plan);

// Keeping copies apart can fill a server to where it refuses writes. These find such a server whose
// neighbour on its machine has room, and pass some of its copies to that neighbour.
bool HasRoomToGiveBack(const Context& context);
void PlanRoomToServe(Plan& plan);

// Takes every copy off the draining servers, and moves others to make room for it if need be. Says
// why, if some copy has nowhere to go even so. Only the drains that are `forced` may leave a tablet
// on fewer machines. The `paused` keep their copies.
absl::Status PlanDrains(Plan& plan, const std::set<ServerId>& forced,
                        const std::set<ServerId>& paused = {});

// Separates the other copies that a repair had to put in one zone or on one host.
void PlanSeparation(Plan& plan);

// Gives each server the same work, or data in proportion to its memory.
void PlanServers(Plan& plan, Quantity quantity, Levels::Concern concern);

// Gives the shards of each server the same work, by moving slots between them.
void PlanShards(Plan& plan, Levels::Concern concern);

// In a map that has grown, gives short ranges to the servers of their neighbours, and small tablets
// to the shards of theirs.
void PlanGathering(Plan& plan);

}  // namespace gimbal::coordination
