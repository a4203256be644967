#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

Case CaseOf(std::string_view group, const Script& script) {
  return {fmt::format("{}/{}", group, script.name), [script](World& world) {
            Story story(world, script.shape);
            script.tell(story);
            return Conclude(story, story.losses);
          }};
}

}  // namespace

std::vector<Script> AbsenceStories();
std::vector<Script> CutStories();
std::vector<Script> ClaimStories();
std::vector<Script> ClientStories();
std::vector<Script> GatewayStories();
std::vector<Script> ClockStories();
std::vector<Script> DealingStories();
std::vector<Script> EvidenceStories();
std::vector<Script> FeedStories();
std::vector<Script> GapStories();
std::vector<Script> GoalStories();
std::vector<Script> VoidStories();
std::vector<Script> LuaStories();
std::vector<Script> CollectionStories();
std::vector<Script> InheritanceStories();
std::vector<Script> IslandStories();
std::vector<Script> RefusalStories();
std::vector<Script> RerunStories();
std::vector<Script> SalvageStories();
std::vector<Script> DeathStories();
std::vector<Script> OverloadStories();
std::vector<Case> SmallOverloadCases();
std::vector<Script> OverwriteStories();
std::vector<Script> PaceStories();
std::vector<Script> PlacingStories();
std::vector<Script> SilenceStories();
std::vector<Script> SnapshotStories();
std::vector<Script> PlannedAbsenceStories();
std::vector<Script> SegmentStories();
std::vector<Script> StandInStories();
std::vector<Script> StandbyStories();
std::vector<Script> StoppedMachineStories();
std::vector<Script> SuccessorStories();
std::vector<Script> SweepStories();
std::vector<Script> ThreadStories();
std::vector<Script> CatchUpStories();
std::vector<Script> TombstoneStories();
std::vector<Script> KnownOverloadStories();
std::vector<Script> KnownTombstoneStories();
std::vector<Script> KnownProgressStories();
std::vector<Script> KnownCatchUpStories();
std::vector<Script> UnattendedStories();

std::vector<Case> Stories() {
  std::vector<Case> cases;
  for (const auto& scripts :
       {FillingStories(), HandoverStories(), CoordinatorStories(), LossStories(),
        DiskStories(),    SavingStories(),   WaitAofStories(),     RebuildStories(),
        RewriteStories(), RecoveryStories(), MemoryStories(),      ProgressStories(),
        RoomStories(),    ReturnStories(),   CompoundStories(),    CostStories(),
        WayStories(),     LimpStories(),     DepartureStories(),   RepeatStories(),
        GapStories(),     PaceStories(),     AbsenceStories(),     VoidStories(),
        CutStories(),     LuaStories(),      CollectionStories(),  IslandStories(),
        SalvageStories(), DeathStories(),    ClockStories(),       SnapshotStories(),
        SweepStories(),   ThreadStories(),   DealingStories(),     SilenceStories(),
        MachineStories()}) {
    for (const Script& script : scripts) cases.push_back(CaseOf("story", script));
  }
  for (const auto& scripts : {StandInStories(), PlannedAbsenceStories(), RefusalStories(),
                              InheritanceStories(), StoppedMachineStories()}) {
    for (const Script& script : scripts) cases.push_back(CaseOf("story", script));
  }
  for (const Script& script : SuccessorStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : ClaimStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : GoalStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : RerunStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : ClientStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : FeedStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : StandbyStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : GatewayStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : PlacingStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : TombstoneStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : SegmentStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : CatchUpStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : OverloadStories()) cases.push_back(CaseOf("story", script));
  for (const Case& one : SmallOverloadCases()) cases.push_back(one);
  for (const Script& script : OverwriteStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : UnattendedStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : EvidenceStories()) cases.push_back(CaseOf("story", script));
  for (const Script& script : KnownStories()) cases.push_back(CaseOf("known", script));
  for (const Script& script : KnownClockStories()) cases.push_back(CaseOf("known", script));
  for (const Script& script : KnownSilenceStories()) cases.push_back(CaseOf("known", script));
  for (const Script& script : KnownOverloadStories()) cases.push_back(CaseOf("known", script));
  for (const Script& script : KnownTombstoneStories()) cases.push_back(CaseOf("known", script));
  for (const Script& script : KnownProgressStories()) cases.push_back(CaseOf("known", script));
  for (const Script& script : KnownCatchUpStories()) cases.push_back(CaseOf("known", script));
  return cases;
}

}  // namespace gimbal::sim
