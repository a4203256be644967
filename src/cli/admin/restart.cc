#include <fmt/format.h>

#include <algorithm>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/subcommand.h"

namespace gimbal::restart_command {
namespace {

struct Flags : AdminFlags {
  std::vector<std::string> names;
};

// `earlier` has each server's incarnation from before the order, by its name.
absl::Status AwaitReturn(AdminClient& client, const std::string& name, const Json& earlier) {
  SayIfInterrupted(fmt::format("Interrupted. The restart of {} goes on, but no later one.", name));
  ProgressLine line;
  absl::Status failure;
  const auto status = Follow(client, "/v1/status", [&](const Json& now) {
    size_t back = 0;
    for (const Json& server : now["servers"]) {
      const std::string its_name = server["name"];
      if (!earlier.contains(its_name)) continue;
      if (server["incarnation"] != earlier[its_name]) {
        ++back;
      } else if (server["absence"].is_null()) {
        failure = absl::AbortedError(its_name + " has not come back; see its log");
      }
    }
    line.Show(1.0 * back / (earlier.size() + 1), "restarting " + name);
    return !failure.ok() || (back == earlier.size() && now["replicated"]);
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
