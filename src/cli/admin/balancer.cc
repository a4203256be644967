#include "cli/admin/admin_command.h"
#include "cli/subcommand.h"

namespace gimbal::balancer_command {
namespace {

struct Flags : AdminFlags {
  std::string setting;
};

absl::Status Run(const Flags& flags) {
  const Json request = Json::object({{"on", flags.setting == "on"}});
  return flags.Print(flags.Client().Post("/v1/balancer", request),
                     [&](const Json&) { return "The balancer is " + flags.setting + "."; });
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_option("setting", flags->setting)->required()->check(CLI::IsMember({"on", "off"}));
  flags->AddTo(app);
  app.footer(
      "It is on after `gimbal init`. Repairs and drains go on while it is off.\n\n"
      "Example:\n  gimbal balancer off");
  return [flags] { return Run(*flags); };
}

const Subcommand kBalancer("balancer", "Turn automatic balancing on or off", Define);

}  // namespace
}  // namespace gimbal::balancer_command
