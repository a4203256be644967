#include <fmt/format.h>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/flags.h"
#include "cli/subcommand.h"

namespace gimbal::move_command {
namespace {

// Leaves --no-wait the time to return within a second.
constexpr Duration kHandoverWaitMax = 500ms;

struct Flags : AdminFlags {
  MoveRequest request;
  // Of a move that is running.
  uint64_t id = 0;
  std::optional<uint32_t> waves;
  bool no_wait = false;
};

bool IsIn(const Json& move, OperationState state) { return move["state"] == NameOf(state); }

void ShowProgress(ProgressLine& line, const Json& move) {
  const double bytes = move["bytes"];
  const double total = std::max(move["bytes_total"].get<double>(), bytes);
  const double rate = bytes / std::max(move["seconds"].get<double>(), 1e-3);
  std::string left = "starting";
  if (bytes > 0) left = bytes < total ? ShowSeconds((total - bytes) / rate) + " left" : "finishing";
  if (move["phase"] == NameOf(Phase::kPaused)) left = "paused";
  if (const std::string why = move.value("waits_for", ""); !why.empty()) {
    left = fmt::format("waiting: {} (`gimbal cancel {}` ends the move)", why, move["id"].dump());
  }
  line.Show(bytes / std::max(total, 1.0), fmt::format("{} of {}  {}/s  {}", ShowBytes(bytes),
                                                      ShowBytes(total), ShowBytes(rate), left));
}

std::string DescribeWay(const Json& move) {
  const std::string why = move["why"];
  const int waves = move.value("waves", 1);
  return fmt::format("Way: {}{}{}{}.", move.value("way", "unknown"),
                     waves > 1 ? fmt::format(", in {} waves", waves) : "", why.empty() ? "" : "; ",
                     why);
}

std::string DescribeLatency(const Json& move) {
  const Json p99 = move.value("p99_us", Json::object());
  const auto show = [&](const char* period) {
    const double us = p99.value(period, 0.0);
    return us > 0 ? fmt::format("{:.2f} ms", us / 1000) : "no requests";
  };
  return fmt::format("p99 in the servers: {} before, {} during, {} after.", show("before"),
                     show("during"), show("after"));
}

std::string Subject(const Json& move) {
  if (!move.contains("slots")) return fmt::format("the copies of operation {}", move["id"].dump());
  return fmt::format("slots {} to {}", ShowSlots(move["slots"]), move["to"].get<std::string>());
}

std::string Describe(const Json& move) {
  const uint64_t id = move["id"];
  if (IsIn(move, OperationState::kRunning)) {
    return fmt::format(
        "Moving {}. Follow it with `gimbal status`, or end it with `gimbal cancel {}`.\n{}",
        Subject(move), id, DescribeWay(move));
  }
  return fmt::format(
      "{} {} (move {}), copying {} records, {}, in {}.\n{}\n{}\nThe handover took {:.1f} ms; {} "
      "keys "
      "were fetched early, in {} priority pulls.",
      IsIn(move, OperationState::kDone) ? "Moved" : "Did not finish moving", Subject(move), id,
      ShowCount(move["records"]), ShowBytes(move["bytes"]), ShowSeconds(move["seconds"]),
      DescribeWay(move), DescribeLatency(move), move["handover_ms"].get<double>(),
      ShowCount(move["priority_keys"]), ShowCount(move["priority_pulls"]));
}

// Even --no-wait stays for a handover that is due at once, so that the next command finds the new
// owner.
bool IsUnderWay(const Json& move) {
  return move["handed_over"] || move.value("way", "") != NameOf(Way::kOwnershipFirst) ||
         move.value("waves", 1) > 1 || move["seconds"] > Seconds(kHandoverWaitMax);
}

absl::StatusOr<Json> Await(AdminClient& client, uint64_t id, const Flags& flags) {
  ProgressLine line;
  return Follow(client, fmt::format("/v1/moves/{}", id), [&](const Json& move) {
    if (!IsIn(move, OperationState::kRunning)) return true;
    if (flags.no_wait) return IsUnderWay(move);
    ShowProgress(line, move);
    return false;
  });
}

absl::Status Run(const Flags& flags) {
  AdminClient client = flags.Client();
  SayIfInterrupted("Interrupted. A move that has begun goes on; see `gimbal status`.");
  const auto started = client.Post("/v1/moves", flags.request);
  if (!started.ok()) return started.status();

  const uint64_t id = started->at("id");
  SayIfInterrupted(fmt::format("Interrupted. The move goes on; `gimbal cancel {}` ends it.", id));
  const auto move = Await(client, id, flags);
  if (!move.ok()) {
    return absl::UnavailableError(fmt::format("lost sight of the move, which goes on: {}",
                                              std::string(move.status().message())));
  }
  absl::Status printed = flags.Print(move, Describe);
  if (IsIn(*move, OperationState::kCancelled)) return absl::AbortedError("the move was cancelled");
  if (!IsIn(*move, OperationState::kOvertaken)) return printed;
  return absl::AbortedError(
      fmt::format("the move was overtaken: {}. Any tablets that this did not touch go on moving, "
                  "and `gimbal cancel {}` sends them back",
                  move->at("why").get<std::string>(), id));
}

// Each of these names one way, for the whole range at once. They are off because ownership first in
// waves relieves the source as it goes, with few misses (journal/moving-in-waves.md).
// --through-backups relieves an overloaded source at once: in 0.15 s (journal/choosing-a-way.md).
// --copy-first costs stock clients one MOVED and no miss, but relieves the source last.
// --ownership-first relieves it at once without loading its backups, but every read can miss.
void AddWayFlags(CLI::App& app, Way& way) {
  std::vector<CLI::Option*> flags;
  for (const auto& [forced, help] :
       {std::pair(Way::kOwnershipFirst, "Make the target the owner at once, while it fills"),
        {Way::kThroughBackups, "Let the source's backups own the range until the target is full"},
        {Way::kCopyFirst, "Let the source own the range until the target is full"}}) {
    CLI::Option* flag = app.add_flag_callback(
        fmt::format("--{}", NameOf(forced)), [&way, forced = forced] { way = forced; }, help);
    for (CLI::Option* other : flags) flag->excludes(other);
    flags.push_back(flag);
  }
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  MoveRequest& request = flags->request;
  AddSlotsArgument(app, request.slots, "Any range; tablets are split as needed")->required();
  app.add_option("--to", request.to, "The server that is to own them")->required();
  // It takes the range's writes off the old backups too. It is off because it makes three copies
  // instead of one and needs six servers; turn it on when the backups are loaded as well. That gain
  // was not measured. See journal/choosing-a-way.md.
  app.add_flag("--new-backups", request.new_backups, "Replace the backups too (needs six servers)");
  AddWayFlags(app, request.way);
  app.add_option("--waves", request.waves, "Move it in so many parts; by default its size decides")
      ->check(CLI::Range(1U, kWavesMax));
  // A cap leaves the network and the servers more for requests. It is off because it lengthens the
  // move, and the shards set a pace by themselves; set one when a move disturbs the traffic
  // or shares a link with others. journal/pace-by-spare-time.md describes that pace.
  AddSizeFlag(app, "--max-rate", request.rate_max,
              "The most to copy in a second, in all, unless a copy is lost or memory runs short");
  // It frees the caller at once. It is off because exit 0 then does not say that the work is done;
  // turn it on if you follow `gimbal status` yourself. No gain was measured, and the journal has no
  // entry for it.
  app.add_flag("--no-wait", flags->no_wait, "Return without waiting for the data");
  flags->AddTo(app);
  app.footer(
      "The range moves in up to 16 waves, each of which changes its owner just before its data\n"
      "comes. A named way takes the whole range at once. The command returns when all three\n"
      "copies are complete.\n"
      "It waits out faults, and says what it waits for. Interrupting it does not stop the move.\n\n"
      "Examples:\n"
      "  gimbal move 0-4095 --to s5\n"
      "  gimbal move 866 --to s2 --max-rate 50M --no-wait");
  return [flags] { return Run(*flags); };
}

const Subcommand kMove("move", "Move a range of slots to another server while it serves", Define);

std::string DescribeCancelled(const Json& move) {
  if (IsIn(move, OperationState::kDone)) return "Too late: moved " + Subject(move) + " already.";
  const char* outcome = IsIn(move, OperationState::kRunning) ? "Cancelling" : "Cancelled";
  const std::string why = move["why"];
  const size_t remark = why.find("; ");
  const bool has_remark = IsIn(move, OperationState::kCancelled) && remark != std::string::npos;
  return fmt::format("{} the move of {}{}.", outcome, Subject(move),
                     has_remark ? why.substr(remark) : "");
}

void AddIdArgument(CLI::App& app, uint64_t& id) {
  app.add_option("id", id, "As `gimbal move` or `gimbal status` prints it")->required();
}

absl::Status Cancel(const Flags& flags) {
  const uint64_t id = flags.id;
  AdminClient client = flags.Client();
  SayIfInterrupted("Interrupted. If the move was cancelled, its slots still go back.");
  const auto accepted = client.Post(fmt::format("/v1/moves/{}/cancel", id), Json::object());
  if (!accepted.ok()) return accepted.status();
  const auto move = Follow(client, fmt::format("/v1/moves/{}", id), [&](const Json& now) {
    return flags.no_wait || !IsIn(now, OperationState::kRunning);
  });
  if (!move.ok() || !IsIn(*move, OperationState::kOvertaken))
    return flags.Print(move, DescribeCancelled);
  return absl::AbortedError("the move was overtaken: " + move->at("why").get<std::string>());
}

Action DefineCancel(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddIdArgument(app, flags->id);
  // It frees the caller at once. It is off because exit 0 then does not say that the work is done;
  // turn it on if you follow `gimbal status` yourself. No gain was measured, and the journal has no
  // entry for it.
  app.add_flag("--no-wait", flags->no_wait, "Return without waiting for three complete copies");
  flags->AddTo(app);
  app.footer(
      "The slots go back to the servers that they came from. The command returns when all have "
      "three\n"
      "complete copies.\n\n"
      "Example:\n"
      "  gimbal cancel 7");
  return [flags] { return Cancel(*flags); };
}

const Subcommand kCancel("cancel", "End a running move, and send its slots back", DefineCancel);

Action DefineSteer(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  auto way = std::make_shared<std::string>();
  AddIdArgument(app, flags->id);
  app.add_option("way", *way, "ownership-first, through-backups or copy-first")->required();
  flags->AddTo(app);
  app.footer(
      "The move keeps what it has copied.\n\n"
      "Example:\n"
      "  gimbal steer 7 through-backups");
  return [flags, way] {
    const std::string path = fmt::format("/v1/moves/{}/way", flags->id);
    return flags->Print(flags->Client().Post(path, {{"way", *way}}), [&](const Json&) {
      return fmt::format("Move {} goes on by {}.", flags->id, *way);
    });
  };
}

const Subcommand kSteer("steer", "Make a running move take another way", DefineSteer);

std::string DescribePhase(const Json& move) {
  const bool has_ended = move["phase"] == NameOf(Phase::kEnded);
  return fmt::format("Operation {} is {}, after {} of {} waves.", move["id"].dump(),
                     move[has_ended ? "state" : "phase"].get<std::string>(),
                     move["waves_done"].dump(), move["waves"].dump());
}

absl::Status PauseOrResume(const Flags& flags, std::string_view verb) {
  AdminClient client = flags.Client();
  const std::string path = fmt::format("/v1/operations/{}", flags.id);
  const Json request = flags.waves ? Json::object({{"waves", *flags.waves}}) : Json::object();
  const auto accepted = client.Post(fmt::format("{}/{}", path, verb), request);
  if (!accepted.ok()) return accepted.status();
  SayIfInterrupted("Interrupted. It still pauses when its wave has arrived.");
  const bool waits = !flags.no_wait && (verb == "pause" || flags.waves);
  const auto is_at_rest = [&](const Json& now) {
    return !waits || now["phase"] == NameOf(Phase::kPaused) ||
           now["phase"] == NameOf(Phase::kEnded);
  };
  return flags.Print(Follow(client, path, is_at_rest), DescribePhase);
}

Action DefinePause(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddIdArgument(app, flags->id);
  app.add_flag("--no-wait", flags->no_wait, "Return without waiting for the wave to arrive");
  flags->AddTo(app);
  app.footer(
      "The waves that have begun finish, so that no read has to wait for its key during the "
      "pause.\n"
      "The command returns when they have. Slots of a server that is drained or stopped meanwhile\n"
      "move on all the same.\n\n"
      "Example:\n"
      "  gimbal pause 7");
  return [flags] { return PauseOrResume(*flags, "pause"); };
}

const Subcommand kPause("pause", "Pause a move or a drain between two waves", DefinePause);

Action DefineResume(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddIdArgument(app, flags->id);
  app.add_option("--waves", flags->waves, "Pause again after so many, and return then")
      ->check(CLI::Range(1U, kWavesMax));
  flags->AddTo(app);
  app.footer("Examples:\n  gimbal resume 7\n  gimbal resume 7 --waves 1");
  return [flags] { return PauseOrResume(*flags, "resume"); };
}

const Subcommand kResume("resume", "Let a paused move or drain go on", DefineResume);

}  // namespace
}  // namespace gimbal::move_command
