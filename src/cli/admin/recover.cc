#include <fmt/format.h>

#include <set>
#include <string>
#include <vector>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/subcommand.h"
#include "io/system_clock.h"

namespace gimbal {
namespace {

// Far longer than a map takes to reach a server that will take it.
constexpr Duration kRebuiltMapWait = 10s;
constexpr const char* kGoesOn = "The recovery goes on; see `gimbal status`.";

std::vector<std::string> LackingTheRebuiltMap(const Json& status) {
  std::vector<std::string> names;
  for (const Json& server : status["servers"]) {
    if (server.value("lacks_rebuilt_map", false)) names.push_back(server["name"]);
  }
  return names;
}

std::vector<SlotRange> AsRanges(const std::set<Slot>& slots) {
  std::vector<SlotRange> ranges;
  for (const Slot slot : slots) {
    if (ranges.empty() || ranges.back().last + 1 != slot) ranges.push_back({slot, slot});
    ranges.back().last = slot;
  }
  return ranges;
}

// The cluster shows them only for some minutes, so every way out of the command names them.
std::string WithTornSlots(std::string_view text, const std::set<Slot>& torn) {
  if (torn.empty()) return std::string(text);
  return fmt::format("{}\nNote these slots, which are not whole and may not be named again: {}",
                     text, ShowRanges(Json(AsRanges(torn)), ","));
}

absl::StatusOr<Json> Recover(AdminClient& client) {
  auto begun = client.Post("/v1/recover", Json::object());
  if (!begun.ok()) return begun;
  SayIfInterrupted(kGoesOn);
  ProgressLine progress;
  bool lost_again = false;
  std::vector<std::string> stuck;
  // The status shows them only for some minutes, and a recovery may take longer.
  std::set<Slot> torn;
  const Instant began = SystemClock().Now();
  const auto status = Follow(client, "/v1/status", [&](const Json& now) {
    const size_t named = torn.size();
    for (const Json& range : now.value("torn_slots", Json::array())) {
      for (const Slot slot : range.get<SlotRange>().Each()) torn.insert(slot);
    }
    if (torn.size() > named) SayIfInterrupted(WithTornSlots(kGoesOn, torn));
    const Json& tablets = now["tablets"];
    const auto count = [&](TabletState state) {
      return std::ranges::count_if(tablets,
                                   [&](const Json& t) { return t["state"] == NameOf(state); });
    };
    const size_t done = tablets.size() - count(TabletState::kRepairing);
    progress.Show(static_cast<double>(done) / static_cast<double>(tablets.size()),
                  fmt::format("{} of {} tablets have three copies", done, tablets.size()));
    lost_again = count(TabletState::kUnavailable) > 0;
    if (SystemClock().Now() - began > kRebuiltMapWait) stuck = LackingTheRebuiltMap(now);
    // The third machine may never come back. A coordinator of format 3 says only `healthy`.
    return now.value("replicated", false) || now["healthy"] || lost_again || !stuck.empty();
  });
  if (!status.ok()) {
    return absl::Status(status.status().code(),
                        WithTornSlots(std::string(status.status().message()), torn));
  }
  if (!stuck.empty()) {
    const std::string advice = fmt::format(
        "the rebuilt map has not been taken by {}. A server of format 3 takes it only after a "
        "restart: restart each of those, and run this again",
        fmt::join(stuck, ", "));
    return absl::FailedPreconditionError(WithTornSlots(advice, torn));
  }
  if (lost_again) {
    return absl::AbortedError(
        WithTornSlots("some slots are unavailable again; see `gimbal status`", torn));
  }
  (*begun)["torn_slots"] = AsRanges(torn);
  return begun;
}

std::string Describe(const Json& result) {
  size_t slots = 0;
  for (const Json& range : result["slots"]) slots += range.get<SlotRange>().Size();
  if (result["torn_slots"].empty()) {
    return fmt::format("{} slots serve again, with the newest state that any disk had.",
                       ShowCount(slots));
  }
  return fmt::format(
      "{} slots serve again, but these are not whole: {}\nThey were being copied, and have kept "
      "writes that came after some that may be on no disk. So each may hold half of a transaction. "
      "Check them, or restore them from a backup.",
      ShowCount(slots), ShowRanges(result["torn_slots"], ","));
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<AdminFlags>();
  flags->AddTo(app);
  app.footer(
      "After a power cut, start every server and look at `gimbal status` first. The writes of\n"
      "about the last second before the cut may be gone, which is why this is never automatic.\n"
      "It also makes a new map from the disks if etcd has lost its own.\n\n"
      "Example:\n  gimbal recover --at 127.0.0.1:7400");
  return [flags] {
    AdminClient client = flags->Client();
    return flags->Print(Recover(client), Describe);
  };
}

const Subcommand kRecover("recover", "Bring unavailable slots back from the servers' disks",
                          Define);

}  // namespace
}  // namespace gimbal
