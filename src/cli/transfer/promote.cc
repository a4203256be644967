#include <fmt/format.h>

#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"
#include "transfer/follow.h"

namespace gimbal::promote_command {
namespace {

struct Flags : TransferFlags {
  bool force = false;
};

absl::Status Promote(const Flags& flags) {
  const absl::StatusOr<bool> was_standby = transfer::Promote(flags.Cluster(), flags.force);
  if (!was_standby.ok()) return was_standby.status();
  if (flags.json) {
    fmt::print("{{\"was_standby\":{}}}\n", *was_standby);
  } else {
    fmt::print("The cluster takes writes{}.\n", *was_standby ? "" : " already");
  }
  return absl::OkStatus();
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  // It brings a standby into service whose first copy has not ended. It is off because keys would
  // be missing; turn it on when the source is gone. See journal/a-standby-region.md.
  app.add_flag("--force", flags->force, "Though some slots have not been copied");
  flags->AddTo(app);
  app.footer(
      "It does not ask the source, so writes that the standby has not got are lost. While the\n"
      "source runs, switch with Ctrl-C in `gimbal import --follow`, which loses nothing.\n\n"
      "Example:\n  gimbal promote --servers 127.0.0.1:7000");
  return [flags] { return Promote(*flags); };
}

const Subcommand kPromote("promote", "Have a standby cluster take writes", Define);

}  // namespace
}  // namespace gimbal::promote_command
