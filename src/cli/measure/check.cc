#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "check/record/recorder.h"
#include "check/record/recording.h"
#include "check/record/routes.h"
#include "cli/credential_flags.h"
#include "cli/flags.h"
#include "cli/subcommand.h"
#include "io/net/socket.h"

namespace gimbal::check_command {
namespace {

using nlohmann::json;

struct Flags {
  std::vector<std::string> recordings;
  check::RecorderOptions recorder;
  check::JudgeOptions judge;
  std::string record_to;
  std::string outages;
  bool outages_allowed = false;
  bool no_judge = false;
  bool json = false;
};

volatile std::sig_atomic_t interrupted = 0;

absl::Status RecordTo(const std::string& path, const check::RecorderOptions& options) {
  auto writer = check::RecordingWriter::Create(path, options.workload, options.wall_clock);
  if (!writer.ok()) return writer.status();
  RaiseDescriptorLimit();
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int number) {
      interrupted = 1;
      std::signal(number, SIG_DFL);
    });
  }
  const absl::Status status = check::Record(
      options, {.record = [&](const check::Operation& op) { writer->Add(op); },
                .announce = [](std::string_view text) { fmt::print(stderr, "{}\n", text); },
                .interrupted = [] { return interrupted != 0; }});
  return status.ok() ? writer->Finish() : status;
}

absl::Status ReadOutages(const std::string& path, std::vector<check::Outage>& outages) try {
  for (const json& outage : json::parse(std::ifstream(path))) {
    const std::optional<check::EndpointId> host = check::IdOf({outage.at("host"), 0});
    if (!host) return absl::InvalidArgumentError(path + " names an unknown host");
    outages.push_back({*host + outage.value("first_port", 0),
                       *host + outage.value("last_port", UINT16_MAX),
                       Instant(Duration(outage.at("from_ns").get<int64_t>())),
                       Instant(Duration(outage.value("to_ns", INT64_MAX)))});
    if (outage.contains("recorder")) outages.back().recorder = outage["recorder"].get<uint16_t>();
  }
  return absl::OkStatus();
} catch (const json::exception& error) {
  return absl::InvalidArgumentError(fmt::format("{}: {}", path, error.what()));
}

json ToJson(const check::Verdict& verdict) {
  json result = {{"passed", verdict.Passed()},
                 {"operations", verdict.operations},
                 {"keys", verdict.keys},
                 {"keys_out_of_reach", verdict.keys_out_of_reach},
                 {"acknowledged_writes", verdict.acknowledged_writes},
                 {"slowest_answer_ms", verdict.slowest_answer / 1.0ms},
                 {"availability_judged", verdict.availability_judged},
                 {"examples", json::array()}};
  for (size_t i = 0; i < check::kOutcomeCount; ++i) {
    result["outcomes"][NameOf(static_cast<check::Outcome>(i))] = verdict.outcomes[i];
  }
  for (size_t i = 0; i < check::kPromiseCount; ++i) {
    result["violations"][NameOf(static_cast<check::Promise>(i))] = verdict.violations[i];
  }
  for (const check::Violation& example : verdict.examples) {
    result["examples"].push_back(
        {{"promise", NameOf(example.promise)}, {"counterexample", example.counterexample}});
  }
  for (size_t i = 0; i < check::kRangeCount; ++i) {
    result["unavailable"].push_back(
        {{"slots", {i * check::kSlotsPerRange, (i + 1) * check::kSlotsPerRange - 1}},
         {"reads_ms", verdict.reads_unavailable[i].length / 1.0ms},
         {"writes_ms", verdict.writes_unavailable[i].length / 1.0ms},
         {"reads_asked", verdict.reads_unavailable[i].requests},
         {"writes_asked", verdict.writes_unavailable[i].requests},
         {"reads_from_ns", verdict.reads_unavailable[i].from.time_since_epoch().count()},
         {"writes_from_ns", verdict.writes_unavailable[i].from.time_since_epoch().count()}});
  }
  return result;
}

absl::Status JudgeAndPrint(Flags flags) {
  if (!flags.outages.empty()) {
    if (auto status = ReadOutages(flags.outages, flags.judge.outages); !status.ok()) return status;
  }
  if (!flags.judge.available_within && !flags.outages_allowed &&
      !flags.judge.cluster_down_allowed) {
    flags.judge.available_within = 2s;
  }
  const auto verdict = check::JudgeRecordings(flags.recordings, flags.judge);
  if (!verdict.ok()) return verdict.status();
  if (verdict->acknowledged_writes == 0) {
    return absl::UnavailableError("no write was acknowledged, so there is nothing to judge");
  }
  fmt::print("{}", flags.json ? ToJson(*verdict).dump() + "\n" : Describe(*verdict));
  if (!verdict->Passed()) return absl::DataLossError("a promise was broken");
  if (verdict->keys_out_of_reach > 0 && verdict->keys_read_back == 0) {
    return absl::UnavailableError("no key could be read back, so all of them may be lost");
  }
  return absl::OkStatus();
}

absl::Status Run(Flags flags) {
  if (flags.recorder.cluster.empty()) {
    if (!flags.recordings.empty()) return JudgeAndPrint(flags);
    return absl::InvalidArgumentError("give --cluster to record, or recordings to judge");
  }
  if (!flags.recorder.workload.slots.Valid()) return absl::InvalidArgumentError("bad --slots");
  const bool temporary = flags.record_to.empty();
  if (temporary) {
    // Another user must not be able to put a link there first.
    flags.record_to = std::filesystem::temp_directory_path() / "gimbal-check-XXXXXX";
    if (!Descriptor(mkstemp(flags.record_to.data())).valid()) {
      return absl::ErrnoToStatus(errno, "cannot make " + flags.record_to);
    }
  }
  flags.recordings = {flags.record_to};
  absl::Status status = RecordTo(flags.record_to, flags.recorder);
  if (status.ok() && !flags.no_judge) status = JudgeAndPrint(flags);
  if (temporary) unlink(flags.record_to.c_str());
  return status;
}

template <typename Target>
CLI::Option* AddTimeFlag(CLI::App& app, const std::string& name, Duration unit, Target& target,
                         const std::string& help) {
  const auto set = [unit, &target](double count) {
    target = std::chrono::duration_cast<Duration>(count * unit);
  };
  return app.add_option_function<double>(name, set, help)->check(CLI::Range(0.0, 1e9));
}

void DefineRecording(CLI::App& app, Flags& flags) {
  check::RecorderOptions& recorder = flags.recorder;
  check::WorkloadOptions& workload = recorder.workload;
  workload.seed = std::random_device()();
  workload.prefix = fmt::format("check-{:x}", workload.seed);
  app.option_defaults()->group("Recording");
  AddEndpointsFlag(app, "--cluster", recorder.cluster,
                   "Servers of the cluster to load, or a proxy");
  AddLoginFlags(app, recorder.login);
  AddTimeFlag(app, "--seconds", 1s, recorder.length, "How long; an interrupt ends it early [10]");
  app.add_option("--rate", recorder.rate, "Requests a second")->check(CLI::Range(1.0, 1e6));
  // It lets the checker run against Redis. It is off because versions and ONCE then go unchecked;
  // turn it on for a store that lacks them. No gain was measured. See journal/history-checker.md.
  app.add_flag("--plain", workload.plain, "Use only commands that Redis has");
  // It checks hashes and transactions. It is off because it changes the workload from the commands
  // that most users send; turn it on if you use them. No gain was measured. See
  // journal/history-checker.md.
  app.add_flag("--compound", workload.compound, "Use hashes, MULTI and WATCH")->excludes("--plain");
  // It checks the client library too. It is off because a library's resending hides what the
  // servers answered; turn it on if your program uses the library. No gain was measured. See
  // journal/history-checker.md.
  app.add_flag("--collections", workload.collections,
               "Use sorted sets and hashes that are large enough to be stored in pages")
      ->excludes("--compound");
  app.add_flag("--scripts", workload.scripts,
               "Use Lua scripts that read and then write; with --collections, on lists and sets")
      ->excludes("--compound");
  app.add_flag("--library", recorder.through_library,
               "Send everything through the client library, and GETs through its batch read")
      ->excludes("--compound");
  app.add_option_function<std::pair<Slot, Slot>>(
         "--slots",
         [&workload](std::pair<Slot, Slot> range) {
           workload.slots = {range.first, range.second};
         },
         "FIRST-LAST: use only keys in these slots")
      ->delimiter('-');
  app.add_option("--hot-keys", workload.hot_keys, "Keys that most requests go to")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--value-bytes", workload.value_bytes_max, "The largest value")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option("--stale-percent", recorder.stale_percent, "Requests routed by an old map");
  app.add_option("--seed", workload.seed, "Of the workload");
  CLI::Option* file = app.add_option("--record", flags.record_to, "Keep the history in this file");
  // It saves judging a part of a history. It is off because nothing is then checked; turn it on
  // when several recordings will be judged together. No gain was measured, and the journal has no
  // entry for it.
  app.add_flag("--no-judge", flags.no_judge, "Only record")->needs(file);
  app.add_option("--prefix", workload.prefix,
                 "Of the keys: never used before, and the same for recorders judged together")
      ->check([](const std::string& prefix) {
        return prefix.find('}') == prefix.npos
                   ? ""
                   : "it goes inside hash tags, so it cannot have a '}'";
      });
  app.add_option("--recorder", workload.recorder, "A different number for each of those");
  // It makes the times of several machines comparable. It is off because a wall clock can step;
  // turn it on only for recorders on separate machines. No gain was measured, and the journal has
  // no entry for it.
  app.add_flag("--wall-clock", recorder.wall_clock, "For recorders on separate machines");
}

void DefineJudging(CLI::App& app, Flags& flags) {
  check::JudgeOptions& judge = flags.judge;
  app.option_defaults()->group("Judging");
  app.add_option("recordings", flags.recordings, "Histories to judge together")
      ->check(CLI::ExistingFile)
      ->excludes("--cluster");
  app.add_option(
         "--outages", flags.outages,
         "When servers could not be reached, by the recorders' clock: a JSON file of "
         "[{host, from_ns, to_ns, first_port, last_port, recorder}], the last four optional")
      ->check(CLI::ExistingFile);
  AddTimeFlag(app, "--clock-uncertainty-ms", 1ms, judge.clock_uncertainty,
              "The most that the recorders' clocks differ");
  AddTimeFlag(app, "--expiry-slack-ms", 1ms, judge.expiry_slack,
              "The most that the servers' wall clocks differ; 50");
  AddTimeFlag(app, "--available-within-ms", 1ms, judge.available_within,
              "Fail if a slot goes unserved for longer [2000]");
  // It lets a run with more faults than are promised for be judged on its answers. It is off
  // because a store that serves nothing would pass; turn it on only for such a run. No gain was
  // measured. See journal/bugs/bug-check-passed-a-store-that-refuses.md.
  app.add_flag(
         "--allow-outages", flags.outages_allowed,
         "More failed than the 2 s are promised for; only measure how long slots were unserved")
      ->excludes("--available-within-ms");
  app.add_option("--stranded", judge.stranded,
                 "A recorder on the wrong side of a cut, whose failures show no unavailability")
      ->allow_extra_args(false);
  // It lets a run that loses all copies of a tablet be judged. It is off because CLUSTERDOWN is
  // otherwise a wrong answer; turn it on only for such a run. No gain was measured. See
  // journal/bugs/bug-check-skipped-keys.md.
  app.add_flag("--allow-clusterdown", judge.cluster_down_allowed,
               "More copies were lost than the promises cover; implies --allow-outages");
  // It gains output that a program can read. It is off because people read text more easily; turn
  // it on in scripts. No gain was measured, and the journal has no entry for it.
  app.add_flag("--json", flags.json, "Print the verdict as JSON");
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  DefineRecording(app, *flags);
  DefineJudging(app, *flags);
  app.footer("Example:\n  gimbal check --cluster 127.0.0.1:7000 --seconds 30");
  return [flags] { return Run(*flags); };
}

const Subcommand kCheck("check", "Record what a cluster answers, and judge it against each promise",
                        Define);

}  // namespace
}  // namespace gimbal::check_command
