// Bugs that are open. Each of these stories is expected to fail, so none is among those of story/.

#include <algorithm>

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

// The owner is cut off, and so is a server that has no part in its tablet. Clients reach both.
void AServerThatIsCutOffNamesNoReplacedOwner(Story& s) {
  const Tablet before = s.tablet();
  const ServerNumber outsider = s.Outsider();
  const NodeId deaf = std::ranges::find(s.cluster.map().tablets(), outsider, [](const Tablet& one) {
                        return NumberOf(one.Owner());
                      })->Owner();
  s.faults.Isolate(NumberOf(before.Owner()));
  s.faults.Isolate(outsider);
  s.AwaitEpochAfter(before.epoch);
  const ServerInfo& old = *s.cluster.map().FindServer(before.Owner().server);
  const std::string stale = fmt::format("{}:{}", old.host, old.ClientPort(before.Owner().shard));
  Expect(s.Await(s.BeginAt(deaf, "SET k v")).find(stale) == std::string::npos,
         "a client is sent to the owner that was replaced");
}

}  // namespace

std::vector<Script> KnownStories() {
  return {{"a-server-that-is-cut-off-names-no-replaced-owner",
           AServerThatIsCutOffNamesNoReplacedOwner}};
}

}  // namespace gimbal::sim
