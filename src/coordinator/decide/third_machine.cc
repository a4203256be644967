#include "coordinator/decide/third_machine.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "coordinator/decide/memory_account.h"
#include "coordinator/decide/operations.h"

namespace gimbal::coordination {
namespace {

// The servers that are up, which leaves out those that drain. None unless they are on three
// machines or more, and some of them share one.
std::vector<const ServerInfo*> ServersIfCopiesCanShare(const ClusterMap& map) {
  std::vector<const ServerInfo*> up;
  std::set<std::string_view> hosts;
  size_t live = 0;
  for (const auto& [id, server] : map.servers()) {
    live += map.IsLive(id) ? 1 : 0;
    if (server.state != ServerState::kUp) continue;
    up.push_back(&server);
    hosts.insert(server.host);
  }
  return hosts.size() >= kCopies && hosts.size() < live ? up : decltype(up)();
}

bool HasCopyOn(const Context& context, const Tablet& tablet, std::string_view host) {
  return std::ranges::any_of(tablet.members,
                             [&](NodeId node) { return context.Server(node.server).host == host; });
}

bool AwaitsARestart(const Context& context, const Roster& roster, const Tablet& tablet) {
  if (tablet.third_machine_is_full) return false;
  return std::ranges::any_of(context.map().servers(), [&](const auto& entry) {
    return roster.IsRestarting(entry.first) && !HasCopyOn(context, tablet, entry.second.host);
  });
}

// It asks for as much room as an ordinary copy needs. A tablet that has that is about to be parted,
// whereas one that would only just fit may never be.
bool AreOtherMachinesFull(const Context& context, const MemoryAccount& memory, const Tablet& tablet,
                          const std::vector<const ServerInfo*>& servers) {
  bool all_have_reported = true;
  for (const ServerInfo* server : servers) {
    if (HasCopyOn(context, tablet, server->host)) continue;
    if (context.reports.Find(server->id) == nullptr) {
      all_have_reported = false;
    } else if (memory.RoomAfter(server->id, tablet.slots) >= 0) {
      return false;
    }
  }
  // A new coordinator goes by the word of the last until it has the figures.
  return all_have_reported || tablet.third_machine_is_full;
}

}  // namespace

void NoteFullThirdMachines(const Context& context, const Roster& roster) {
  const ClusterMap& map = context.map();
  const std::vector<const ServerInfo*> servers = ServersIfCopiesCanShare(map);
  std::optional<MemoryAccount> memory;
  std::vector<Tablet> changed;
  for (const Tablet& tablet : map.tablets()) {
    const bool shares = !servers.empty() && map.CountMachines(tablet.members) < kCopies;
    if (shares && !memory) memory.emplace(context);
    const bool is_full = shares && AreOtherMachinesFull(context, *memory, tablet, servers) &&
                         !AwaitsARestart(context, roster, tablet);
    if (is_full == tablet.third_machine_is_full) continue;
    changed.emplace_back(tablet).third_machine_is_full = is_full;
  }
  if (changed.empty()) return;
  if (const auto count = std::ranges::count(changed, true, &Tablet::third_machine_is_full)) {
    context.events.Add("repair", "{} tablets refuse writes: no third machine has room for them",
                       count);
  }
  context.operations->Write({std::move(changed)});
}

}  // namespace gimbal::coordination
