#include <fmt/format.h>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/flags.h"
#include "cli/subcommand.h"

namespace gimbal {
namespace {

// Leaves --no-wait the time to return within a second.
constexpr Duration kHandoverWaitMax = 500ms;

struct Flags : AdminFlags {
  MoveRequest request;
  // Of a move that is running.
  uint64_t id = 0;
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

std::string DescribeWay(const Json& move) {
  const std::string why = move["why"];
  return fmt::format("Way: {}{}{}.", move.value("way", "unknown"), why.empty() ? "" : "; ", why);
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
  return fmt::format("slots {} to {}", ShowSlots(move["slots"]), move["to"].get<std::string>());
}

std::string Describe(const Json& move) {
  const uint64_t id = move["id"];
  if (IsIn(move, MoveState::kRunning)) {
    return fmt::format(
        "Moving {}. Follow it with `gimbal status`, or end it with `gimbal cancel {}`.\n{}",
        Subject(move), id, DescribeWay(move));
  }
  return fmt::format(
      "{} {} (move {}), copying {} records, {}, in {}.\n{}\n{}\nThe handover took {:.1f} ms; {} "
      "keys "
      "were fetched early, in {} priority pulls.",
      IsIn(move, MoveState::kDone) ? "Moved" : "Did not finish moving", Subject(move), id,
      ShowCount(move["records"]), ShowBytes(move["bytes"]), ShowSeconds(move["seconds"]),
      DescribeWay(move), DescribeLatency(move), move["handover_ms"].get<double>(),
      ShowCount(move["priority_keys"]), ShowCount(move["priority_pulls"]));
}

// Even --no-wait stays for a handover that is due at once, so that the next command finds the new
// owner.
bool IsUnderWay(const Json& move) {
  return move["handed_over"] || move.value("way", "") != NameOf(Way::kOwnershipFirst) ||
         move["seconds"] > Seconds(kHandoverWaitMax);
}

absl::StatusOr<Json> Await(AdminClient& client, uint64_t id, const Flags& flags) {
  ProgressLine line;
  return Follow(client, fmt::format("/v1/moves/{}", id), [&](const Json& move) {
    if (!IsIn(move, MoveState::kRunning)) return true;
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
  if (IsIn(*move, MoveState::kCancelled)) return absl::AbortedError("the move was cancelled");
  if (!IsIn(*move, MoveState::kOvertaken)) return printed;
  return absl::AbortedError(
      fmt::format("the move was overtaken: {}. Any tablets that this did not touch go on moving, "
                  "and `gimbal cancel {}` sends them back",
                  move->at("why").get<std::string>(), id));
}

// Each of these forces one way. They are off because a move chooses its way from what it measures,
// and changes it if p99 suffers; a forced one cannot. Turn one on to compare the ways, or when you
// know better. --through-backups relieved an overloaded source in 0.15 s, where --ownership-first
// took 18 s (journal/choosing-a-way.md). --copy-first spares stock clients a second hop, and gave
// 1.1 times the steady p99 instead of 1.8, but relieves the source last
// (journal/what-scale-broke.md). --ownership-first relieves it first without loading its backups;
// no gain over the automatic choice was measured.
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
  // A cap leaves the network and the servers more for requests. It is off because it lengthens the
  // move, and the flow controller sets a pace by itself; set one when a move disturbs the traffic
  // or shares a link with others. journal/one-flow-controller.md describes it, and records no gain.
  AddSizeFlag(app, "--max-rate", request.rate_max,
              "The most to copy in a second, in all, unless a copy is lost or memory runs short");
  // It frees the caller at once. It is off because exit 0 then does not say that the work is done;
  // turn it on if you follow `gimbal status` yourself. No gain was measured, and the journal has no
  // entry for it.
  app.add_flag("--no-wait", flags->no_wait, "Return without waiting for the data");
  flags->AddTo(app);
  app.footer(
      "Ownership passes at once and the data follows, unless that would take p99 past 1.5 times\n"
      "its steady value. The move then takes another way, and says why. The command returns when\n"
      "all three copies are complete. Interrupting it does not stop the move.\n\n"
      "Examples:\n"
      "  gimbal move 0-4095 --to s5\n"
      "  gimbal move 866 --to s2 --max-rate 50M --no-wait");
  return [flags] { return Run(*flags); };
}

const Subcommand kMove("move", "Move a range of slots to another server while it serves", Define);

std::string DescribeCancelled(const Json& move) {
  if (IsIn(move, MoveState::kDone)) return "Too late: moved " + Subject(move) + " already.";
  const char* outcome = IsIn(move, MoveState::kRunning) ? "Cancelling" : "Cancelled";
  const std::string why = move["why"];
  const size_t remark = why.find("; ");
  const bool has_remark = IsIn(move, MoveState::kCancelled) && remark != std::string::npos;
  return fmt::format("{} the move of {}{}.", outcome, Subject(move),
                     has_remark ? why.substr(remark) : "");
}

void AddIdArgument(CLI::App& app, uint64_t& id) {
  app.add_option("id", id, "The move's id, as `gimbal move` prints it")->required();
}

absl::Status Cancel(const Flags& flags) {
  const uint64_t id = flags.id;
  AdminClient client = flags.Client();
  SayIfInterrupted("Interrupted. If the move was cancelled, its slots still go back.");
  const auto accepted = client.Post(fmt::format("/v1/moves/{}/cancel", id), Json::object());
  if (!accepted.ok()) return accepted.status();
  const auto move = Follow(client, fmt::format("/v1/moves/{}", id), [&](const Json& now) {
    return flags.no_wait || !IsIn(now, MoveState::kRunning);
  });
  if (!move.ok() || !IsIn(*move, MoveState::kOvertaken))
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
      "The slots go back to the servers that they came from, except for tablets that have already\n"
      "arrived. The command returns when all have three complete copies.\n\n"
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
      "The move keeps what it has copied, and no longer chooses for itself.\n\n"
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

}  // namespace
}  // namespace gimbal
