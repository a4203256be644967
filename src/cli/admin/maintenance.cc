#include <fmt/format.h>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/subcommand.h"

namespace gimbal::maintenance_command {
namespace {

struct Flags : AdminFlags {
  std::string name;
  int64_t minutes = AbsenceRequest().length / 1min;
  bool end = false;
};

absl::Status Run(const Flags& flags) {
  const auto result = flags.Client().Post(
      "/v1/maintenance",
      {{"name", flags.name}, {"seconds", flags.minutes * 60}, {"end", flags.end}});
  return flags.Print(result, [&](const Json& reply) {
    const std::string names = ShowNames(reply["servers"]);
    if (flags.end) return fmt::format("Not in maintenance: {}.", names);
    return fmt::format(
        "In maintenance: {}.\nStop each with SIGTERM. Its data is copied elsewhere only if it is "
        "not back in {} min.\nUntil it is back, its tablets survive one more crash, not two.",
        names, flags.minutes);
  });
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_option("name", flags->name, "Of a server or a zone")->required();
  CLI::Option* minutes = app.add_option("--minutes", flags->minutes, "How long it may be away")
                             ->capture_default_str()
                             ->check(CLI::Range(int64_t{1}, kMaintenanceMax / 1min));
  // It begins the repair of a server that is still away. It is off because it is the command's
  // opposite; turn it on when the server will not be back. See journal/planned-absences.md.
  app.add_flag("--end", flags->end, "Stop waiting for it")->excludes(minutes);
  flags->AddTo(app);
  app.footer(
      "The absence counts as one of the two crashes that are survived. Maintenance ends when the\n"
      "server has been started again.\n\n"
      "Example:\n  gimbal maintenance s3 && ssh s3 reboot");
  return [flags] { return Run(*flags); };
}

const Subcommand kMaintenance("maintenance",
                              "Let a server or a zone be away without its data being copied",
                              Define);

}  // namespace
}  // namespace gimbal::maintenance_command
