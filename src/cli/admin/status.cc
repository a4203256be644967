#include <fmt/format.h>
#include <cmath>

#include <thread>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/subcommand.h"
#include "io/system_clock.h"
#include "wire/timing.h"

namespace gimbal::status_command {
namespace {

// It promises an answer or a failure within 3 s.
constexpr Duration kPatience = 2400ms;
constexpr Duration kPatienceToConfirm = 300ms;

std::string ShowServers(const Json& servers) {
  std::vector<std::vector<std::string>> rows = {{"SERVER", "ADDRESS", "STATE", "SLOTS", "RECORDS",
                                                 "MEMORY", "READS/S", "WRITES/S", "VERSION"}};
  for (const Json& server : servers) {
    std::string state = server["state"];
    if (const Json absence = server.value("absence", Json()); absence.is_string()) {
      state += ", " + absence.get<std::string>();
    }
    if (server.value("limping", false)) state += ", limping";
    if (server.value("silent", false)) state += ", silent";
    if (server.value("unreachable", false)) state += ", unreachable";
    if (const Json peers = server.value("cut_off_from", Json()); !peers.empty()) {
      state += ", cut off from " + ShowNames(peers);
    }
    if (server.value("lacks_rebuilt_map", false)) state += ", lacks the rebuilt map";
    rows.push_back({server["name"], server["address"], state, ShowCount(server["slots_owned"]),
                    ShowCount(server["records"]),
                    ShowBytes(server["memory_used"]) + " of " + ShowBytes(server["memory_budget"]),
                    ShowCount(server["reads_per_second"]), ShowCount(server["writes_per_second"]),
                    server["version"]});
  }
  return ShowTable(rows);
}

std::string ShowTablets(const Json& tablets) {
  std::vector<std::vector<std::string>> rows = {{"SLOTS", "EPOCH", "STATE", "OWNER", "BACKUPS",
                                                 "FILLING", "DONORS", "RECORDS", "READS/S",
                                                 "WRITES/S"}};
  for (const Json& tablet : tablets) {
    rows.push_back({ShowSlots(tablet["slots"]), tablet["epoch"].dump(), tablet["state"],
                    tablet["owner"], ShowNames(tablet["backups"]), ShowNames(tablet["filling"]),
                    ShowNames(tablet["donors"]), ShowCount(tablet["records"]),
                    ShowCount(tablet["reads_per_second"]), ShowCount(tablet["writes_per_second"])});
  }
  return ShowTable(rows);
}

std::string ShowHotKeys(const Json& keys) {
  if (keys.empty()) return "";
  std::vector<std::vector<std::string>> rows = {
      {"HOT KEY", "SLOT", "OWNER", "READS/S", "WRITES/S"}};
  for (const Json& key : keys) {
    std::string owner = key["owner"];
    if (key["owner_saturated"]) owner += ", saturated";
    rows.push_back({key["key"], key["slot"].dump(), owner, ShowCount(key["reads_per_second"]),
                    ShowCount(key["writes_per_second"])});
  }
  return ShowTable(rows) + "\n\n";
}

// Only what an operator should act on.
std::string ShowDisks(const Json& status) {
  std::vector<std::vector<std::string>> rows = {
      {"UNAVAILABLE", "ON THE DISK OF", "EPOCH", "COPY", "LAST WRITTEN"}};
  for (const Json& tablet : status["tablets"]) {
    for (const Json& copy : tablet["disks"]) {
      rows.push_back({ShowSlots(copy["slots"]), copy["server"], copy["epoch"].dump(),
                      copy["complete"] ? "complete" : "partial", ShowTime(copy["saved_at_ms"])});
    }
  }
  std::string text;
  if (rows.size() > 1) {
    text = ShowTable(rows) + "\n`gimbal recover` restores the newest of these.\n";
  }
  for (const Json& server : status["servers"]) {
    for (const Json& alarm : server["disk"]["alarms"]) {
      text += fmt::format("ALARM {}: {}\n", server["name"].get<std::string>(),
                          alarm.get<std::string>());
    }
  }
  return text.empty() ? text : text + "\n";
}

std::string ShowWrongClocks(const Json& status) {
  std::string text;
  for (const Json& server : status["servers"]) {
    const double ahead = server.value("clock_ahead_ms", 0.0) / 1000;
    if (std::abs(ahead) < Seconds(kClockSkewAlarm)) continue;
    text += fmt::format(
        "ALARM {}: its wall clock is {:.1f} s {} those of other servers. Set it right.\n",
        server["name"].get<std::string>(), std::abs(ahead), ahead > 0 ? "ahead of" : "behind");
  }
  return text;
}

std::string ShowLoneCoordinator(const Json& servers) {
  Json names = Json::array();
  for (const Json& server : servers) {
    if (server["coordinators_reached"] == 1) names.push_back(server["name"]);
  }
  if (names.empty()) return "";
  return fmt::format(
      "WARNING: only one coordinator is in reach of {}. If it stops, no failed server is replaced. "
      "Run three, and name them all in --coordinators.\n",
      ShowNames(names));
}

std::string ShowSharedMachines(const Json& status) {
  const auto count = std::ranges::count_if(status["tablets"], [](const Json& tablet) {
    return tablet.value("shares_a_machine", false);
  });
  if (count == 0) return "";
  return fmt::format(
      "ALARM: {} of the tablets have two copies on one machine. They are parted as soon as a third "
      "machine has a server with room. To give a machine up, `gimbal drain --force` its servers.\n",
      count);
}

std::string ShowObstacles(const Json& status) {
  std::string text;
  for (const Json& obstacle : status.value("obstacles", Json::array())) {
    text += fmt::format("ALARM: {}.\n", obstacle.get<std::string>());
  }
  return text;
}

// A coordinator of 0.3.0 says nothing of it.
std::string ShowEtcd(const Json& etcd) {
  std::string text;
  for (const Json& warning : etcd.value("warnings", Json::array())) {
    text += fmt::format("WARNING: {}.\n", warning.get<std::string>());
  }
  const Json free = etcd.value("free_bytes", Json());
  if (!free.is_null() && free < etcd["quota_bytes"].get<int64_t>() / 4) {
    text += fmt::format(
        "ALARM: etcd has only {} left of its {}. Once it is full, no failed server is replaced.\n",
        ShowBytes(free), ShowBytes(etcd["quota_bytes"]));
  }
  return text;
}

std::string ShowMemoryForRepairs(const Json& status) {
  const auto waiting = std::ranges::count_if(status["tablets"], [](const Json& tablet) {
    return !tablet.value("lacking_memory", Json()).empty();
  });
  std::string text;
  if (waiting > 0) {
    text = fmt::format(
        "{} of the tablets cannot be copied for lack of memory: add a server, or delete data.\n",
        waiting);
  }
  if (status["tablets"].empty()) return text;
  const int crashes = status["repairable_crashes"];
  if (crashes == 0)
    return text + "The servers that would be left could not repair another crash.\n";
  return text + fmt::format("There is memory to repair {} more {}.\n", crashes,
                            crashes == 1 ? "crash" : "crashes");
}

std::string ShowZones(const Json& status) {
  const Json zones = status.value("zones", Json::array());
  std::string text;
  for (const Json& zone : zones) {
    if (zone["loss_is_survivable"]) continue;
    text += fmt::format("The cluster would not survive the loss of zone {}: {}.\n",
                        zone["name"].get<std::string>(), zone["risk"].get<std::string>());
  }
  return text.empty() && !zones.empty() ? "The cluster would survive the loss of any one zone.\n"
                                        : text;
}

std::string Verdict(const Json& status) {
  if (status["tablets"].empty()) {
    const bool has_data = std::ranges::any_of(
        status["servers"], [](const Json& server) { return server["records"] != 0; });
    return has_data ? "There is data but no map: when all servers are up, run `gimbal recover`"
                    : "Not initialised: run `gimbal init --servers N`";
  }
  std::map<std::string, int> states;
  for (const Json& tablet : status["tablets"]) ++states[tablet["state"]];
  std::vector<std::string> counts;
  counts.reserve(states.size());
  for (const auto& [state, count] : states) counts.push_back(fmt::format("{} {}", count, state));
  return fmt::format("{}. Tablets: {}", status["healthy"] ? "Healthy" : "Not healthy",
                     fmt::join(counts, ", "));
}

std::string ShowOperations(const Json& operations) {
  if (operations.empty()) return "";
  std::vector<std::vector<std::string>> rows = {
      {"OPERATION", "CAUSE", "PHASE", "WAVES", "COPIED", "WHAT"}};
  for (const Json& one : operations) {
    std::string what = one["reason"];
    if (one.contains("slots")) {
      what =
          fmt::format("{} to {}: {}", ShowSlots(one["slots"]), one["to"].get<std::string>(), what);
    }
    if (const std::string why = one.value("waits_for", ""); !why.empty())
      what += "; waiting: " + why;
    rows.push_back(
        {one["id"].dump(), one["cause"], one["phase"],
         one["waves"] == 0 ? "-" : one["waves_done"].dump() + " of " + one["waves"].dump(),
         ShowBytes(one["bytes"]) + " of " + ShowBytes(one["bytes_total"]), what});
  }
  return ShowTable(rows) + "\n\n";
}

std::string Describe(const Json& status) {
  std::string text = ShowServers(status["servers"]) + "\n\n";
  if (!status["tablets"].empty()) text += ShowTablets(status["tablets"]) + "\n\n";
  text += ShowHotKeys(status.value("hot_keys", Json::array()));
  text += ShowOperations(status.value("operations", Json::array()));
  text += ShowLoneCoordinator(status["servers"]) + ShowEtcd(status.value("etcd", Json::object()));
  text += ShowDisks(status) + ShowWrongClocks(status) + ShowSharedMachines(status) +
          ShowObstacles(status) + ShowMemoryForRepairs(status) + ShowZones(status);
  if (status.value("standby", false)) {
    text += "This cluster is a standby: it refuses writes until `gimbal promote`.\n";
  }
  return text + fmt::format("{}. Coordinator {} is active; the balancer is {}.", Verdict(status),
                            status["coordinator"].get<std::string>(),
                            status["balancer"] ? "on" : "off");
}

// A server may have fallen silent since its last report. So "healthy" is believed only once every
// member has reported since this began. One that does not is soon called silent, which ends it too.
absl::StatusOr<Json> GetConfirmedStatus(AdminClient client) {
  const SystemClock clock;
  const Instant began = clock.Now();
  while (true) {
    const Duration waited = clock.Now() - began;
    auto status = client.Get("/v1/status", std::max(kPatience - waited, kPatienceToConfirm));
    if (!status.ok() || !status->value("healthy", false)) return status;
    if (status->value("unheard_ms", 0.0) <= waited / 1.0ms) return status;
    std::this_thread::sleep_for(began + waited + kReportInterval - clock.Now());
  }
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<AdminFlags>();
  flags->AddTo(app);
  app.footer(
      "Healthy means that every tablet has three complete copies on live servers, and on three\n"
      "machines if the cluster knows of three.\n\n"
      "Examples:\n  gimbal status --at 127.0.0.1:7400\n  gimbal status --json | jq .healthy");
  return [flags] { return flags->Print(GetConfirmedStatus(flags->Client()), Describe); };
}

const Subcommand kStatus("status", "Show the servers and the tablets", Define);

}  // namespace
}  // namespace gimbal::status_command
