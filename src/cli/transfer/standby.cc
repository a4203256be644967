#include "transfer/standby/standby.h"

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "cli/credential_flags.h"
#include "cli/flags.h"
#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"

namespace gimbal::standby_command {
namespace {

// NOLINTNEXTLINE(*-non-const-global-variables)
std::atomic<bool> wants_a_switch = false;

struct Flags : TransferFlags {
  transfer::StandbyOrder order;
};

// It may be ended at any moment, so other signals do as they do by default.
absl::Status Follow(const Flags& flags) {
  std::signal(SIGUSR1, [](int) { wants_a_switch = true; });
  transfer::StandbyOrder order = flags.order;
  order.wants_a_switch = [] { return wants_a_switch.load(); };
  order.how_to_switch = fmt::format("kill -USR1 {}", getpid());
  order.on_notice = [](const std::string& sentence) { fmt::print(stderr, "{}\n", sentence); };
  return flags.Run("Copied", [&](const auto& options) { return RunStandby(options, order); });
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddEndpointsFlag(app, "--source", flags->order.sources, "Any servers of the cluster to follow");
  app.get_option("--source")->required();
  AddLoginFlags(app, flags->order.login, "source");
  // It lets a cluster that has taken writes follow again. It is off so that no slip deletes a
  // cluster's keys; give it once, after a forced switch. See journal/a-standby-region.md.
  app.add_flag("--overwrite", flags->order.overwrite, "Discard the keys that the cluster has");
  flags->AddTo(app);
  app.footer(
      "The cluster serves reads, and refuses writes. This keeps nothing itself, so it may be "
      "ended\n"
      "and started again anywhere. SIGUSR1 switches: the source refuses writes from then on, and\n"
      "this exits with 0 once the cluster has the last of them and takes its own.\n\n"
      "Example:\n  gimbal standby --source 127.0.0.1:7000 --servers 127.0.0.1:8000");
  return [flags] { return Follow(*flags); };
}

const Subcommand kStandby("standby", "Keep a second cluster a copy of the first", Define);

}  // namespace
}  // namespace gimbal::standby_command
