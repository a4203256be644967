#pragma once

// What the balancer works towards, most important first. Each function adds steps to the plan for
// as long as it has any to offer and the plan may take them.

#include <absl/status/status.h>

#include <set>

#include "coordinator/balance/levels.h"
#include "coordinator/balance/plan.h"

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

// Takes every copy off the draining servers. Says why, if some copy has nowhere to go. Only the
// drains that are `forced` may leave a tablet on fewer machines.
absl::Status PlanDrains(Plan& plan, const std::set<ServerId>& forced);

// Separates the other copies that a repair had to put in one zone or on one host.
void PlanSeparation(Plan& plan);

// Gives each server copies in proportion to its memory.
Levels MemoryLevels(const Plan& plan);
void PlanMemory(Plan& plan, Levels::Concern concern);

// Gives each shard the same requests to answer or, in an idle cluster, slots to own.
Levels OwnershipLevels(const Plan& plan);
double OwnershipOf(const Plan& plan, SlotRange slots);
// As they are served now, whatever the moves under way will change.
Levels PresentRequestLevels(const Plan& plan);
// So far over its share that it cannot wait.
bool IsOverloaded(const Plan& plan, const Levels& requests, NodeId shard);
enum class Givers { kAny, kOverloaded };
void PlanOwnership(Plan& plan, Levels::Concern concern, Givers givers = Givers::kAny);

// In a map that has grown large, gives small tablets to the members of their neighbours, as far as
// that upsets neither memory nor ownership. It must be the plan's only goal.
void PlanGathering(Plan& plan);

}  // namespace gimbal::coordination
