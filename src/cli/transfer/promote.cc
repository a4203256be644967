#include <fmt/format.h>

#include "cli/display.h"
#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"
#include "transfer/standby/standby.h"

namespace gimbal::promote_command {
namespace {

struct Flags : TransferFlags {
  bool force = false;
};

absl::Status Promote(const Flags& flags) {
  const absl::StatusOr<transfer::Promotion> done =
      transfer::Promote(flags.WithDefaults().cluster, flags.force);
  if (!done.ok()) return done.status();
  if (flags.json) {
    const Json lag = done->lag ? Json(Seconds(*done->lag)) : Json();
    fmt::print("{}\n", Json{{"was_standby", done->was_standby}, {"lag_seconds", lag}}.dump());
  } else if (!done->was_standby) {
    fmt::print("The cluster takes writes already.\n");
  } else if (done->lag) {
    fmt::print(
        "The cluster takes writes. What its source acknowledged in the last {} s may be lost, and "
        "nothing older is.\n",
        std::chrono::ceil<std::chrono::seconds>(*done->lag).count());
  } else {
    fmt::print(
        "The cluster takes writes. No follower has told its servers of a lag, so if it had a "
        "source, it is not known how much of that is lost.\n");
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
      "source runs, switch with `gimbal standby`, which loses nothing.\n\n"
      "Example:\n  gimbal promote --servers 127.0.0.1:7000");
  return [flags] { return Promote(*flags); };
}

const Subcommand kPromote("promote", "Have a standby cluster take writes", Define);

}  // namespace
}  // namespace gimbal::promote_command
