#include <fmt/format.h>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/subcommand.h"

namespace gimbal::drain_command {
namespace {

struct Flags : AdminFlags {
  std::string server;
  bool cancel = false;
  bool force = false;
  bool no_wait = false;
};

Json ServerIn(const Json& status, const std::string& name) {
  for (const Json& server : status["servers"]) {
    if (server["name"] == name) return server;
  }
  return {{"name", name}, {"state", NameOf(ServerState::kDown)}, {"copies", 0}};
}

bool HasMap(const Json& status) { return !status["tablets"].empty(); }

// Without a map every server seems to hold nothing, which is true only before `gimbal init`.
absl::StatusOr<Json> AwaitEmpty(AdminClient& client, const std::string& name, bool had_map) {
  SayIfInterrupted(
      fmt::format("Interrupted. The drain goes on; `gimbal drain {} --cancel` ends it.", name));
  ProgressLine line;
  double most = 1;
  Json server;
  const auto status = Follow(client, "/v1/status", [&](const Json& now) {
    had_map = had_map || HasMap(now);
    server = ServerIn(now, name);
    const double copies = server["copies"];
    most = std::max(most, copies);
    line.Show(1 - copies / most, fmt::format("{} tablets left on {}{}", ShowCount(copies), name,
                                             FirstObstacleIn(now)));
    return copies == 0 || server["state"] == NameOf(ServerState::kUp);
  });
  if (!status.ok()) return status.status();
  if (had_map && !HasMap(*status)) {
    return absl::AbortedError(fmt::format(
        "etcd has lost the map, and {} may still hold data. Keep it, and drain it again "
        "when the map is back; see \"etcd has lost its data\" in docs/operations.md",
        name));
  }
  if (server["copies"] != 0) return absl::AbortedError("the drain was cancelled");
  return server;
}

absl::Status Run(const Flags& flags) {
  AdminClient client = flags.Client();
  const bool waits = !flags.cancel && !flags.no_wait;
  bool had_map = false;
  if (waits) {
    const auto before = client.Get("/v1/status");
    if (!before.ok()) return before.status();
    had_map = HasMap(*before);
  }
  auto result = client.Post(
      "/v1/drain", {{"server", flags.server}, {"cancel", flags.cancel}, {"force", flags.force}});
  const char* outcome = flags.cancel ? "is no longer draining" : "is draining";
  if (result.ok() && waits) {
    result = AwaitEmpty(client, flags.server, had_map);
    outcome = "holds nothing, and can be stopped";
  }
  return flags.Print(result,
                     [&](const Json&) { return fmt::format("{} {}.", flags.server, outcome); });
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_option("server", flags->server, "Its name")->required();
  // It undoes a drain. It is off because it is the command's opposite; turn it on when a server is
  // to stay after all. No gain was measured, and the journal has no entry for it.
  app.add_flag("--cancel", flags->cancel, "Stop draining, and let it take data again");
  // It lets a machine go though fewer than three remain. It is off because two machines' crashes
  // can then lose data; turn it on when a machine is gone for good or must go. No gain was
  // measured. See journal/bugs/bug-copies-shared-a-machine-in-a-healthy-cluster.md.
  app.add_flag("--force", flags->force,
               "Even if copies then share a machine, or the server is down for good");
  // It frees the caller at once. It is off because exit 0 then does not say that the work is done;
  // turn it on if you follow `gimbal status` yourself. No gain was measured, and the journal has no
  // entry for it.
  app.add_flag("--no-wait", flags->no_wait, "Return without waiting for it to be empty");
  flags->AddTo(app);
  app.footer("Example:\n  gimbal drain s3");
  return [flags] { return Run(*flags); };
}

const Subcommand kDrain("drain", "Move everything off a server, so that it can be stopped", Define);

}  // namespace
}  // namespace gimbal::drain_command
