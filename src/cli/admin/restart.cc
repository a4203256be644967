#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "cli/admin/admin_command.h"
#include "cli/admin/comparison.h"
#include "cli/display.h"
#include "cli/subcommand.h"
#include "coordinator/admin.h"
#include "coordinator/restart_time.h"
#include "coordinator/restart_turns.h"
#include "io/system_clock.h"

namespace gimbal::restart_command {
namespace {

constexpr Duration kRefusedAgainAfter = 200ms;

struct Flags : AdminFlags {
  std::vector<std::string> names;
  ComparisonFlags comparison;
};

// As much of them as a RestartTurn looks at.
std::vector<TabletStatus> TabletsIn(const Json& status) {
  const auto is_at_rest = [](const Json& one) { return one["state"] == NameOf(TabletState::kOk); };
  // Then the coordinator has heard no server yet, and has only the map's word.
  const bool is_unknown = !status["replicated"] && std::all_of(status["tablets"].begin(),
                                                               status["tablets"].end(), is_at_rest);
  std::vector<TabletStatus> tablets;
  for (const Json& tablet : status["tablets"]) {
    if (is_at_rest(tablet) && !is_unknown) continue;
    const bool moves = tablet["state"] == NameOf(TabletState::kMoving);
    tablets.push_back({.owner = tablet["owner"],
                       .backups = tablet["backups"],
                       .filling = tablet["filling"],
                       .stand_ins = tablet["stand_ins"],
                       .donors = tablet["donors"],
                       .absentees = tablet.value("absentees", tablet["donors"]),
                       .state = moves ? TabletState::kMoving : TabletState::kRepairing,
                       .started = tablet["started"],
                       .copies_missing = tablet["copies_missing"]});
  }
  return tablets;
}

// A server's name comes before a zone's, as at the coordinator.
RestartTurn TurnOf(const Json& status, const std::string& name) {
  std::set<std::string> in_zone;
  for (const Json& server : status["servers"]) {
    if (server["name"] == name) return RestartTurn({name});
    if (server["zone"] == name) in_zone.insert(server["name"]);
  }
  return RestartTurn(std::move(in_zone));
}

// The first of `names` whose tablets all have three copies.
std::optional<std::string> FindReady(const Json& status, const std::vector<std::string>& names) {
  const std::vector<TabletStatus> tablets = TabletsIn(status);
  const auto ready = std::ranges::find_if(names, [&](const std::string& name) {
    const RestartTurn turn = TurnOf(status, name);
    return std::ranges::none_of(tablets, [&](const auto& one) { return turn.MustWaitFor(one); });
  });
  return ready == names.end() ? std::nullopt : std::optional(*ready);
}

// Then a refusal will pass: a fault has come since the last look, or it stands in for a server that
// is in maintenance.
bool IsInARepair(AdminClient& client, const std::string& name) {
  const auto status = client.Get("/v1/status");
  if (!status.ok()) return false;
  const RestartTurn turn = TurnOf(*status, name);
  return std::ranges::any_of(TabletsIn(*status), [&](const auto& one) { return turn.IsIn(one); });
}

absl::StatusOr<std::string> AwaitNextTurn(AdminClient& client,
                                          const std::vector<std::string>& names) {
  SayIfInterrupted("Interrupted. No more servers are restarted.");
  ProgressLine line;
  const auto status = Follow(client, "/v1/status", [&](const Json& now) {
    if (FindReady(now, names)) return true;
    line.Show(0, fmt::format("{} waits for its tablets to have three copies{}", names.front(),
                             FirstObstacleIn(now)));
    return false;
  });
  if (!status.ok()) return status.status();
  return *FindReady(*status, names);
}

// A server that stalled may have missed the order, whose plan ended when it fell silent. A refusal
// is left to the next look.
void OrderAgain(AdminClient& client, const std::string& name, Json& incarnations) {
  const auto order = client.Post("/v1/restart", Json::object({{"name", name}}));
  if (order.ok()) incarnations.update(order->at("incarnations"));
}

// The coordinator may end a plan early so as to repair, but the server still has all of its time.
class Patience {
 public:
  bool IsOver(const Json& server) {
    const Instant now = clock_.Now();
    const bool is_planned = !server["absence"].is_null();
    memory_used_ = std::max(memory_used_, server["memory_used"].get<uint64_t>());
    const bool is_leaving = is_planned ? server["state"] != NameOf(ServerState::kDown)
                                       : server["state"] == NameOf(ServerState::kDraining);
    if (is_leaving) ran_at_ = now;
    return !is_planned && now - ran_at_ > TimeToRestartWith(memory_used_);
  }

 private:
  const SystemClock clock_;
  Instant ran_at_ = clock_.Now();
  uint64_t memory_used_ = 0;
};

// `earlier` has each server's incarnation from before the order, by its name.
absl::Status AwaitReturn(AdminClient& client, const std::string& name, Json earlier) {
  SayIfInterrupted(fmt::format("Interrupted. The restart of {} goes on, but no later one.", name));
  ProgressLine line;
  absl::Status failure;
  std::map<std::string, Patience> patience;
  const auto status = Follow(client, "/v1/status", [&](const Json& now) {
    size_t back = 0;
    for (const Json& server : now["servers"]) {
      const std::string its_name = server["name"];
      if (!earlier.contains(its_name)) continue;
      if (server["incarnation"] != earlier[its_name]) {
        ++back;
      } else if (patience[its_name].IsOver(server)) {
        failure = absl::AbortedError(its_name + " has not come back; see its log");
      } else if (server["absence"].is_null() && server["state"] == NameOf(ServerState::kUp)) {
        OrderAgain(client, its_name, earlier);
      }
    }
    const RestartTurn turn = TurnOf(now, name);
    const size_t lacking = std::ranges::count_if(
        TabletsIn(now), [&](const TabletStatus& tablet) { return turn.IsUnfinishedIn(tablet); });
    line.Show(1.0 * back / (earlier.size() + 1),
              fmt::format("restarting {}; {} of its tablets lack a copy{}", name, lacking,
                          FirstObstacleIn(now)));
    return !failure.ok() || (back == earlier.size() && lacking == 0);
  });
  return status.ok() ? failure : status.status();
}

absl::Status Run(const Flags& flags) {
  if (absl::Status same = CompareBeforeAnUpgrade(flags, flags.comparison); !same.ok()) return same;
  AdminClient client = flags.Client();
  Json restarted = Json::array();
  for (std::vector<std::string> names = flags.names; !names.empty();) {
    // The first is left to the coordinator, which refuses at once what cannot be done.
    const auto name = restarted.empty() ? names.front() : AwaitNextTurn(client, names);
    if (!name.ok()) return name.status();
    const auto order = client.Post("/v1/restart", Json::object({{"name", *name}}));
    names.erase(std::ranges::find(names, *name));
    if (!order.ok()) {
      if (restarted.empty() || !IsInARepair(client, *name)) return order.status();
      names.push_back(*name);
      std::this_thread::sleep_for(kRefusedAgainAfter);
      continue;
    }
    absl::Status returned = AwaitReturn(client, *name, order->at("incarnations"));
    if (!returned.ok()) return returned;
    for (const Json& server : order->at("servers")) restarted.push_back(server);
  }
  return flags.Print(Json::object({{"restarted", restarted}}), [&](const Json&) {
    return fmt::format("Restarted {}.", ShowNames(restarted));
  });
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_option("names", flags->names, "Servers or zones, which take turns")->required();
  flags->AddTo(app);
  flags->comparison.AddTo(app);
  app.footer(
      "A server runs its program and reads its settings anew, so this also upgrades it. It keeps\n"
      "its memory, and copies only the writes that it missed. A zone's servers restart together.\n"
      "A server whose tablets are being repaired is passed over until they have three copies.\n\n"
      "Examples:\n  gimbal restart s3\n  gimbal restart zone-a zone-b zone-c");
  return [flags] { return Run(*flags); };
}

const Subcommand kRestart("restart", "Restart servers without failing a request", Define);

}  // namespace
}  // namespace gimbal::restart_command
