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
std::vector<Script> GapStories();
std::vector<Script> NamingStories();
std::vector<Script> PaceStories();

std::vector<Case> Stories() {
  std::vector<Case> cases;
  for (const auto& scripts :
       {FillingStories(),   HandoverStories(), CoordinatorStories(), LossStories(),
        DiskStories(),      RebuildStories(),  RewriteStories(),     RecoveryStories(),
        MemoryStories(),    ProgressStories(), RoomStories(),        ReturnStories(),
        CompoundStories(),  CostStories(),     WayStories(),         LimpStories(),
        DepartureStories(), RepeatStories(),   GapStories(),         PaceStories(),
        AbsenceStories(),   NamingStories()}) {
    for (const Script& script : scripts) cases.push_back(CaseOf("story", script));
  }
  for (const Script& script : KnownStories()) cases.push_back(CaseOf("known", script));
  return cases;
}

}  // namespace gimbal::sim
