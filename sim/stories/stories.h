#pragma once

#include <string_view>
#include <vector>

#include "sim/runner/case.h"
#include "sim/stories/story.h"

namespace gimbal::sim {

// Walks into one trap.
struct Script {
  std::string_view name;
  void (*tell)(Story&);
  Shape shape;
};

std::vector<Script> FillingStories();
std::vector<Script> HandoverStories();
std::vector<Script> CoordinatorStories();
std::vector<Script> CompoundStories();
std::vector<Script> CostStories();
std::vector<Script> LossStories();
std::vector<Script> RecoveryStories();
std::vector<Script> DiskStories();
std::vector<Script> SavingStories();
std::vector<Script> WaitAofStories();
std::vector<Script> RebuildStories();
std::vector<Script> RewriteStories();
std::vector<Script> MemoryStories();
std::vector<Script> ProgressStories();
std::vector<Script> MachineStories();
std::vector<Script> RoomStories();
std::vector<Script> RepeatStories();
std::vector<Script> ReturnStories();
std::vector<Script> WayStories();
std::vector<Script> LimpStories();
std::vector<Script> DepartureStories();

// They show open bugs, and are expected to fail.
std::vector<Script> KnownStories();
std::vector<Script> KnownClockStories();
std::vector<Script> KnownSilenceStories();

// Those as known/NAME, and all the others as story/NAME.
std::vector<Case> Stories();

// Every pair of an operator's orders, each also paused, capped or cancelled if it can be.
std::vector<Case> PairsOfOrders();

}  // namespace gimbal::sim
