#include "cli/admin/shutdown.h"

#include <fmt/format.h>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/subcommand.h"

namespace gimbal {
namespace {

struct Flags : AdminFlags {
  bool force = false;
};

std::string Describe(const Json& result) {
  return fmt::format("Saved and stopped: {}. The coordinators and etcd can now be stopped too.",
                     ShowNames(result["saved"]));
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_flag("--force", flags->force, "Even if some server cannot save its data");
  flags->AddTo(app);
  app.footer(
      "Every server writes its exact state to its --data-dir, and exits. Start them again with\n"
      "the same command lines, and the cluster goes on by itself with nothing lost.\n\n"
      "Example:\n  gimbal shutdown --at 127.0.0.1:7400");
  return [flags] {
    AdminClient client = flags->Client();
    return flags->Print(ShutDownServers(client, flags->force, kAdminPatience), Describe);
  };
}

const Subcommand kShutdown("shutdown", "Save everything to disk, and stop every server", Define);

}  // namespace

absl::StatusOr<Json> ShutDownServers(AdminClient& client, bool force, Duration patience) {
  auto told = client.Post("/v1/shutdown", Json::object({{"force", force}}), patience);
  if (!told.ok()) return told;
  Json saved;
  Json unsaved;
  const auto status = Follow(client, "/v1/status", [&](const Json& now) {
    saved = unsaved = Json::array();
    for (const Json& server : now["servers"]) {
      if (!server["disk"]["stopping"]) continue;
      const bool closed = server["disk"]["closed"];
      if (!closed && server["state"] != NameOf(ServerState::kDown)) return false;
      (closed ? saved : unsaved).push_back(server["name"]);
    }
    return true;
  });
  if (!status.ok()) return status;
  if (unsaved.empty() || force) return Json{{"saved", saved}, {"unsaved", unsaved}};
  return absl::DataLossError(
      fmt::format("these stopped without saying that they had saved everything: {}. See their logs",
                  ShowNames(unsaved)));
}

}  // namespace gimbal
