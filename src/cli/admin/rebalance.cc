#include <fmt/format.h>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/subcommand.h"

namespace gimbal::rebalance_command {
namespace {

// Under shifting load there may always be something to gain.
constexpr int kRoundsMax = 100;

struct Flags : AdminFlags {
  bool dry_run = false;
};

std::string Describe(const Json& result) {
  if (result["moves"].empty()) return "The cluster is balanced: nothing to move.";
  std::vector<std::vector<std::string>> rows = {{"SLOTS", "FROM", "TO", "SIZE", "REASON"}};
  for (const Json& move : result["moves"]) {
    rows.push_back({ShowSlots(move["slots"]), ShowNames(move["from"]), ShowNames(move["to"]),
                    ShowBytes(move["bytes"]), move["reason"]});
  }
  return ShowTable(rows);
}

// A capped or paused move may last for days.
bool IsInASlowMove(const Json& tablet, const Json& moves) {
  return std::ranges::any_of(moves, [&](const Json& move) {
    return move["id"] == tablet["operation"] &&
           (move.value("max_rate", 0.0) != 0 || move["phase"] == NameOf(Phase::kPaused));
  });
}

absl::Status AwaitMoves(AdminClient& client, ProgressLine& line, size_t left, size_t planned) {
  const auto status = Follow(client, "/v1/status", [&](const Json& now) {
    const auto moving = std::ranges::count_if(now["tablets"], [&](const Json& tablet) {
      return tablet["state"] == NameOf(TabletState::kMoving) &&
             !IsInASlowMove(tablet, now["operations"]);
    });
    line.Show(1 - static_cast<double>(left) / static_cast<double>(std::max(left, planned)),
              fmt::format("{} moves to go, {} running", left, moving));
    return moving == 0;
  });
  return status.status();
}

absl::StatusOr<Json> Rebalance(const Flags& flags) {
  AdminClient client = flags.Client();
  const Json request = Json::object({{"dry_run", flags.dry_run}});
  if (flags.dry_run) return client.Post("/v1/rebalance", request);

  SayIfInterrupted("Interrupted. The moves that have begun go on; see `gimbal status`.");
  ProgressLine line;
  Json moves = Json::array();
  for (int round = 0; round < kRoundsMax; ++round) {
    const auto left = client.Post("/v1/rebalance", request);
    if (!left.ok()) return left.status();
    if (left->at("moves").empty()) break;
    // Only a few begin at a time, so each later plan is mostly what is left of the first.
    if (round == 0) moves = left->at("moves");
    const absl::Status ended = AwaitMoves(client, line, left->at("moves").size(), moves.size());
    if (!ended.ok()) return ended;
  }
  return Json::object({{"moves", moves}});
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  // It shows what would move. It is off because nothing then moves; turn it on to look first. No
  // gain was measured, and the journal has no entry for it.
  app.add_flag("--dry-run", flags->dry_run, "Only show the first round of moves");
  flags->AddTo(app);
  app.footer(
      "Makes the balancer's moves now, even if it is off, and returns when they are done.\n\n"
      "Examples:\n  gimbal rebalance --dry-run\n  gimbal rebalance");
  return [flags] { return flags->Print(Rebalance(*flags), Describe); };
}

const Subcommand kRebalance("rebalance", "Even out load and memory now", Define);

}  // namespace
}  // namespace gimbal::rebalance_command
