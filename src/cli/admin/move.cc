#include <fmt/format.h>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/flags.h"
#include "cli/subcommand.h"

namespace gimbal {
namespace {

struct Flags : AdminFlags {
  MoveRequest request;
  bool no_wait = false;
};

bool IsIn(const Json& move, MoveState state) { return move["state"] == NameOf(state); }

void ShowProgress(ProgressLine& line, const Json& move) {
  const double bytes = move["bytes"];
  const double total = std::max(move["bytes_total"].get<double>(), bytes);
  const double rate = bytes / std::max(move["seconds"].get<double>(), 1e-3);
  std::string left = "starting";
  if (bytes > 0) left = bytes < total ? ShowSeconds((total - bytes) / rate) + " left" : "finishing";
  line.Show(bytes / std::max(total, 1.0), fmt::format("{} of {}  {}/s  {}", ShowBytes(bytes),
                                                      ShowBytes(total), ShowBytes(rate), left));
}

std::string Describe(const Json& move) {
  const std::string what =
      fmt::format("slots {} to {}", ShowSlots(move["slots"]), move["to"].get<std::string>());
  if (IsIn(move, MoveState::kRunning)) {
    return fmt::format("Moving {}. Follow it with `gimbal status`.", what);
  }
  const std::string why = move["why"];
  return fmt::format(
      "{} {}, copying {} records, {}, in {}.\nThe handover took {:.1f} ms; {} keys were fetched "
      "early, in {} priority pulls.{}",
      IsIn(move, MoveState::kDone) ? "Moved" : "Did not finish moving", what,
      ShowCount(move["records"]), ShowBytes(move["bytes"]), ShowSeconds(move["seconds"]),
      move["handover_ms"].get<double>(), ShowCount(move["priority_keys"]),
      ShowCount(move["priority_pulls"]),
      IsIn(move, MoveState::kDone) && !why.empty() ? "\nNote: " + why : "");
}

// Even --no-wait stays for the handover, so that the next command finds the new owner.
absl::StatusOr<Json> Await(AdminClient& client, uint64_t id, const Flags& flags) {
  ProgressLine line;
  return Follow(client, fmt::format("/v1/moves/{}", id), [&](const Json& move) {
    if (!IsIn(move, MoveState::kRunning)) return true;
    if (flags.no_wait) return flags.request.copy_first || move["handed_over"];
    ShowProgress(line, move);
    return false;
  });
}

absl::Status Run(const Flags& flags) {
  AdminClient client = flags.Client();
  SayIfInterrupted("Interrupted. A move that has begun goes on; see `gimbal status`.");
  const auto started = client.Post("/v1/moves", flags.request);
  if (!started.ok()) return started.status();

  const auto move = Await(client, started->at("id"), flags);
  if (!move.ok()) {
    return absl::UnavailableError(fmt::format("lost sight of the move, which goes on: {}",
                                              std::string(move.status().message())));
  }
  absl::Status printed = flags.Print(move, Describe);
  if (!IsIn(*move, MoveState::kOvertaken)) return printed;
  return absl::AbortedError("the move was overtaken: " + move->at("why").get<std::string>());
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  MoveRequest& request = flags->request;
  AddSlotsArgument(app, request.slots, "Any range; tablets are split as needed")->required();
  app.add_option("--to", request.to, "The server that is to own them")->required();
  app.add_flag("--new-backups", request.new_backups, "Replace the backups too (needs six servers)");
  app.add_flag("--copy-first", request.copy_first, "Fill the target before it becomes the owner");
  AddSizeFlag(app, "--max-rate", request.rate_max,
              "The most to copy in a second, in all, unless a copy is lost");
  app.add_flag("--no-wait", flags->no_wait, "Return without waiting for the data");
  flags->AddTo(app);
  app.footer(
      "Ownership passes at once, and the data follows while the target serves. The command\n"
      "returns when all three copies are complete. Interrupting it does not stop the move.\n\n"
      "Examples:\n"
      "  gimbal move 0-4095 --to s5\n"
      "  gimbal move 866 --to s2 --max-rate 50M --no-wait");
  return [flags] { return Run(*flags); };
}

const Subcommand kMove("move", "Move a range of slots to another server while it serves", Define);

}  // namespace
}  // namespace gimbal
