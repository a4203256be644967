#include "sim/stories/stories.h"

namespace gimbal::sim {

std::vector<Case> Stories() {
  std::vector<Case> cases;
  for (const auto& scripts :
       {FillingStories(), HandoverStories(), CoordinatorStories(), LossStories(), DiskStories(),
        RebuildStories(), RewriteStories(), RecoveryStories(), MemoryStories(), ProgressStories(),
        ReturnStories(), CompoundStories(), CostStories(), WayStories(), LimpStories(),
        DepartureStories(), RepeatStories()}) {
    for (const Script& script : scripts) {
      cases.push_back({fmt::format("story/{}", script.name), [script](World& world) {
                         Story story(world, script.shape);
                         script.tell(story);
                         return Conclude(story, story.losses);
                       }});
    }
  }
  return cases;
}

}  // namespace gimbal::sim
