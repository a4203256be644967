#include <fmt/format.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/subcommand.h"
#include "io/system_clock.h"

namespace gimbal::rebalance_command {
namespace {

// Under shifting load there may always be something to gain.
constexpr int kRoundsMax = 100;
// Longer than the balancer leaves a repair's servers alone after it.
constexpr Duration kStallMax = 10s;
constexpr Duration kRetryGap = 100ms;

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
  const size_t left = result.value("moves_left", size_t{0});
  if (left == 0) return ShowTable(rows);
  return fmt::format("{}\nAfter {} rounds, {} more moves are planned.", ShowTable(rows), kRoundsMax,
                     left);
}

// A capped or paused move may last for days.
bool IsInASlowMove(const Json& tablet, const Json& moves) {
  return std::ranges::any_of(moves, [&](const Json& move) {
    return move["id"] == tablet["operation"] &&
           (move.value("max_rate", 0.0) != 0 || move["phase"] == NameOf(Phase::kPaused));
  });
}

// Returns the status at their end.
absl::StatusOr<Json> AwaitMoves(AdminClient& client, ProgressLine& line, size_t left,
                                size_t planned) {
  return Follow(client, "/v1/status", [&](const Json& now) {
    const auto moving = std::ranges::count_if(now["tablets"], [&](const Json& tablet) {
      return tablet["state"] == NameOf(TabletState::kMoving) &&
             !IsInASlowMove(tablet, now["operations"]);
    });
    line.Show(1 - static_cast<double>(left) / static_cast<double>(std::max(left, planned)),
              fmt::format("{} moves to go, {} running", left, moving));
    return moving == 0;
  });
}

bool IsSameEpoch(const Json& a, const Json& b) {
  return a["slots"] == b["slots"] && a["epoch"] == b["epoch"];
}

bool IsAsFar(const Json& a, const Json& b) {
  return a["progress"] == b["progress"] && a["state"] == b["state"];
}

SlotRange SlotsOf(const Json& json) { return {json["slots"][0], json["slots"][1]}; }

Json MembersOf(const Json& tablet) {
  Json members = tablet["backups"];
  members.insert(members.begin(), tablet["owner"]);
  return members;
}

// Each round plans anew, so only the tablets tell what has moved. The plans give the reasons.
Json MovesMade(const Json& before, const Json& after, const std::vector<Json>& planned) {
  std::vector<const Json*> plan_of(kSlotCount);
  for (const Json& move : planned) {
    for (const Slot slot : SlotsOf(move).Each()) plan_of[slot] = &move;
  }
  Json made = Json::array();
  for (auto old = before.begin(), now = after.begin(); old != before.end() && now != after.end();) {
    const SlotRange slots = SlotsOf(*old).Intersect(SlotsOf(*now));
    const Json from = MembersOf(*old);
    const Json to = MembersOf(*now);
    const Json* plan = plan_of[slots.first];
    const bool between_shards = plan != nullptr && plan->at("from") == plan->at("to");
    if (from != to || (between_shards && !IsSameEpoch(*old, *now))) {
      const uint64_t copies = std::count_if(to.begin(), to.end(), [&](const Json& name) {
        return std::find(from.begin(), from.end(), name) == from.end();
      });
      made.push_back(
          {{"slots", {slots.first, slots.last}},
           {"from", from},
           {"to", to},
           {"bytes",
            copies * old->at("bytes").get<uint64_t>() * slots.Size() / SlotsOf(*old).Size()},
           {"reason", plan == nullptr ? Json("it moved meanwhile") : plan->at("reason")}});
    }
    if (SlotsOf(*old).last == slots.last) ++old;
    if (SlotsOf(*now).last == slots.last) ++now;
  }
  return made;
}

absl::StatusOr<Json> Rebalance(const Flags& flags) {
  AdminClient client = flags.Client();
  const Json request = Json::object({{"dry_run", flags.dry_run}});
  if (flags.dry_run) return client.Post("/v1/rebalance", request);

  SayIfInterrupted("Interrupted. The moves that have begun go on; see `gimbal status`.");
  ProgressLine line;
  const absl::StatusOr<Json> before = client.Get("/v1/status");
  if (!before.ok()) return before.status();
  const SystemClock clock;
  Instant changed_at = clock.Now();
  Json tablets = before->at("tablets");
  std::vector<Json> planned;
  size_t most = 0;
  size_t left = 0;
  for (int round = 0;;) {
    const auto plan = client.Post("/v1/rebalance", request);
    if (!plan.ok()) return plan.status();
    const Json& moves = plan->at("moves");
    left = moves.size();
    most = std::max(most, left);
    planned.insert(planned.end(), moves.begin(), moves.end());
    if (planned.empty()) break;
    const absl::StatusOr<Json> after = AwaitMoves(client, line, left, most);
    if (!after.ok()) return after.status();
    const bool has_changed = !std::ranges::equal(tablets, after->at("tablets"), IsSameEpoch);
    // The steps that are left may be waiting for a repair on their servers.
    const bool has_advanced = !std::ranges::equal(tablets, after->at("tablets"), IsAsFar);
    tablets = after->at("tablets");
    if (left == 0 || (has_changed && ++round == kRoundsMax)) break;
    if (has_changed || has_advanced) changed_at = clock.Now();
    if (!has_changed) std::this_thread::sleep_for(kRetryGap);
    if (clock.Now() - changed_at >= kStallMax) {
      return absl::AbortedError(fmt::format(
          "{} moves cannot begin, such as that of slots {} ({}); `gimbal status` shows what is "
          "paused or away",
          left, ShowSlots(moves[0]["slots"]), moves[0]["reason"].get<std::string>()));
    }
  }
  return Json::object(
      {{"moves", MovesMade(before->at("tablets"), tablets, planned)}, {"moves_left", left}});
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
