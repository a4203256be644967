#include <absl/strings/match.h>
#include <fmt/format.h>

#include <chrono>
#include <optional>
#include <string>
#include <utility>

#include "cli/admin/admin_command.h"
#include "cli/admin/recovery_report.h"
#include "cli/display.h"
#include "cli/subcommand.h"
#include "wire/disk_status.h"

namespace gimbal::recover_command {
namespace {

struct Flags : AdminFlags {
  bool dry_run = false;
};

// A member keeps the copy that it loaded until some disk has saved the next, so one without room
// for both waits for that.
bool HasOnlyFailingDisks(const Json& tablet, const Json& servers) {
  const auto is_failure = [](const Json& alarm) {
    return absl::StrContains(alarm.get<std::string>(), std::string(kDiskIsFailing));
  };
  return std::ranges::all_of(servers, [&](const Json& server) {
    const bool is_member = tablet["owner"] == server["name"] ||
                           std::ranges::count(tablet["backups"], server["name"]) > 0;
    return !is_member || std::ranges::any_of(server["disk"]["alarms"], is_failure);
  });
}

// How far those repairs have got, if they are all that is left.
std::optional<double> ProgressOnFailingDisks(const Json& status) {
  double progress = 0;
  for (const Json& tablet : status["tablets"]) {
    if (tablet["state"] != NameOf(TabletState::kRepairing)) continue;
    if (!HasOnlyFailingDisks(tablet, status["servers"])) return std::nullopt;
    progress += 1 + tablet["progress"].get<double>();
  }
  return progress > 0 ? std::optional(progress) : std::nullopt;
}

absl::Status AwaitThreeCopies(AdminClient& client) {
  ProgressLine progress;
  bool lost_again = false;
  bool is_stuck = false;
  std::optional<double> last_progress;
  auto progressed_at = std::chrono::steady_clock::now();
  const auto status = Follow(client, "/v1/status", [&](const Json& now) {
    const Json& tablets = now["tablets"];
    const auto count = [&](TabletState state) {
      return std::ranges::count_if(tablets,
                                   [&](const Json& t) { return t["state"] == NameOf(state); });
    };
    const size_t done = tablets.size() - count(TabletState::kRepairing);
    progress.Show(static_cast<double>(done) / static_cast<double>(tablets.size()),
                  fmt::format("{} of {} tablets have three copies", done, tablets.size()));
    lost_again = count(TabletState::kUnavailable) > 0;
    const std::optional<double> got_to = ProgressOnFailingDisks(now);
    if (std::exchange(last_progress, got_to) != got_to)
      progressed_at = std::chrono::steady_clock::now();
    is_stuck = got_to && std::chrono::steady_clock::now() - progressed_at > 10s;
    // The third machine may never come back, so it does not wait to be healthy.
    return CountLackingCopies(now) == 0 || lost_again || is_stuck;
  });
  if (lost_again)
    return absl::AbortedError("some slots are unavailable again; see `gimbal status`");
  if (is_stuck) {
    return absl::AbortedError(
        "the slots serve again, but some get no third copy, and all their disks are failing. The "
        "recovery goes on; see `gimbal status`");
  }
  return status.status();
}

std::string Describe(const Json& plan) {
  size_t slots = 0;
  for (const Json& range : plan["slots"]) slots += range.get<SlotRange>().Size();
  const bool is_dry = plan["dry_run"];
  if (plan["cuts"].empty()) {
    return "Nothing has changed. etcd has no map, so one would be made from the disks. Nobody "
           "knows how far they are behind; `gimbal status` shows when they were last written.";
  }
  return fmt::format("{}{} slots {} again, with the newest state that any disk had.{}",
                     is_dry ? "Nothing has changed. " : "", ShowCount(slots),
                     is_dry ? "would serve" : "serve", DescribeCuts(plan));
}

absl::Status Run(const Flags& flags) {
  AdminClient client = flags.Client();
  const absl::StatusOr<Json> plan = client.Post("/v1/recover", {{"dry_run", flags.dry_run}});
  if (plan.ok() && !flags.dry_run) {
    // A later recovery knows nothing of what this one has given up, so every end must tell it.
    const std::string cuts = "\nKeep this, since no later recovery tells it:" + DescribeCuts(*plan);
    SayIfInterrupted("The recovery goes on; see `gimbal status`." + cuts);
    if (const absl::Status done = AwaitThreeCopies(client); !done.ok())
      return {done.code(), std::string(done.message()) + cuts};
  }
  return flags.Print(plan, Describe);
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  flags->AddTo(app);
  app.add_flag("--dry-run", flags->dry_run, "Say what would be recovered, and change nothing");
  app.footer(
      "After a power cut, start every server first. The writes of about the last second before\n"
      "the cut may be gone, so this is automatic only if the coordinators have --auto-recover. It\n"
      "refuses disks that are more than a few seconds behind. It also makes a new map from the\n"
      "disks if etcd has lost its own.\n\n"
      "Example:\n  gimbal recover --at 127.0.0.1:7400");
  return [flags] { return Run(*flags); };
}

const Subcommand kRecover("recover", "Bring unavailable slots back from the servers' disks",
                          Define);

}  // namespace
}  // namespace gimbal::recover_command
