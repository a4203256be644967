#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/subcommand.h"
#include "coordinator/admin.h"
#include "coordinator/restart_time.h"
#include "io/system_clock.h"

namespace gimbal::restart_command {
namespace {

struct Flags : AdminFlags {
  std::vector<std::string> names;
};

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
    const size_t lacking = CountLackingCopies(now);
    line.Show(1.0 * back / (earlier.size() + 1),
              fmt::format("restarting {}; {} tablets lack a copy{}", name, lacking,
                          FirstObstacleIn(now)));
    return !failure.ok() || (back == earlier.size() && lacking == 0);
  });
  return status.ok() ? failure : status.status();
}

absl::Status Run(const Flags& flags) {
  AdminClient client = flags.Client();
  Json restarted = Json::array();
  for (const std::string& name : flags.names) {
    const auto order = client.Post("/v1/restart", Json::object({{"name", name}}));
    if (!order.ok()) return order.status();
    absl::Status returned = AwaitReturn(client, name, order->at("incarnations"));
    if (!returned.ok()) return returned;
    for (const Json& server : order->at("servers")) restarted.push_back(server);
  }
  return flags.Print(Json::object({{"restarted", restarted}}), [&](const Json&) {
    return fmt::format("Restarted {}. Every tablet has three complete copies.",
                       ShowNames(restarted));
  });
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_option("names", flags->names, "Servers or zones, which take turns")->required();
  flags->AddTo(app);
  app.footer(
      "A server runs its program and reads its settings anew, so this also upgrades it. With a\n"
      "--data-dir it copies only the writes that it missed. A zone's servers restart together.\n\n"
      "Examples:\n  gimbal restart s3\n  gimbal restart zone-a zone-b zone-c");
  return [flags] { return Run(*flags); };
}

const Subcommand kRestart("restart", "Restart servers without failing a request", Define);

}  // namespace
}  // namespace gimbal::restart_command
