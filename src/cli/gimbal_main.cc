#include <fmt/format.h>

#include <csignal>

#include "cli/subcommand.h"

namespace gimbal {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitBadUsage = 2;

int Main(int argc, char** argv) {
  CLI::App app("Gimbal: an in-memory key-value store that moves data while it serves.", "gimbal");
  app.set_version_flag("--version", "gimbal " GIMBAL_VERSION);
  app.require_subcommand(0, 1);
  app.footer(
      "To try it:\n"
      "  gimbal local up --dir /tmp/gimbal && redis-cli -c -p 7000 set greeting hello\n\n"
      "Exit codes: 0 success, 1 failure, 2 bad usage.");

  std::map<std::string, Action> actions;
  for (const auto& [name, subcommand] : Subcommand::All()) {
    actions[name] = subcommand->define(*app.add_subcommand(name, subcommand->summary)->footer(""));
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadUsage;
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return kExitBadUsage;
  }

  const std::string& name = app.get_subcommands().front()->get_name();
  const absl::Status status = actions.at(name)();
  if (status.ok()) return 0;
  fmt::print(stderr, "gimbal {}: {}\n", name, std::string(status.message()));
  return absl::IsInvalidArgument(status) ? kExitBadUsage : kExitFailure;
}

}  // namespace
}  // namespace gimbal

int main(int argc, char** argv) {
  // A closed connection is reported by the call that writes to it.
  std::signal(SIGPIPE, SIG_IGN);
  return gimbal::Main(argc, argv);
}
