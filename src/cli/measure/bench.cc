#include <fmt/format.h>

#include <fstream>

#include "bench/floor_server.h"
#include "bench/report/report.h"
#include "bench/run/run.h"
#include "bench/run/sweep.h"
#include "cli/flags.h"
#include "cli/measure/bench_flags.h"
#include "cli/subcommand.h"
#include "io/net/socket.h"

namespace gimbal::bench_command {
namespace {

struct Flags {
  BenchPlanFlags plan;
  bool load = false;
  bool verify = false;

  bool json = false;
  std::string summary_path;
  std::string svg_path;
  std::string recording_path;

  std::vector<std::string> merged_paths;
  bench::FloorServer floor{.first = {"127.0.0.1", 7000}};
  std::string floor_value_sizes = "200";
};

absl::Status WriteFile(const std::string& path, const std::function<std::string()>& contents) {
  if (path.empty() || std::ofstream(path) << contents() << std::flush) return absl::OkStatus();
  return absl::UnavailableError("could not write " + path);
}

absl::Status Report(const Flags& flags, const bench::Recording& recording) {
  const bench::Summary summary = bench::Summarize(recording);
  const auto as_json = [&] {
    return summary.dump(1, ' ', false, bench::Summary::error_handler_t::replace) + "\n";
  };
  fmt::print("{}", flags.json ? as_json() : bench::SummaryAsText(summary));

  absl::Status status;
  if (recording.wrong_answers > 0) status = absl::DataLossError("some answers were wrong");
  for (const bench::Period& period : recording.periods) {
    if (period.outcome.exit_code == 0) continue;
    status.Update(absl::AbortedError(fmt::format(
        "'{}' ended with exit code {}", period.outcome.command, period.outcome.exit_code)));
  }
  status.Update(WriteFile(flags.summary_path, as_json));
  status.Update(WriteFile(flags.svg_path, [&] { return bench::TimelineAsSvg(recording); }));
  status.Update(WriteFile(flags.recording_path, [&] { return recording.Encode(); }));
  return status;
}

absl::Status Verify(const Flags& flags, const bench::Plan& plan) {
  const bench::Audit audit = bench::Verify(plan);
  if (flags.json) {
    const bench::Summary json = {
        {"keys", audit.keys}, {"faults", audit.faults}, {"examples", audit.examples}};
    fmt::print("{}\n", json.dump(-1, ' ', false, bench::Summary::error_handler_t::replace));
  } else {
    fmt::print("Read {} keys, of which {} were wrong or got no answer.\n", audit.keys,
               audit.faults);
    for (const std::string& example : audit.examples) fmt::print("  {}\n", example);
  }
  return audit.faults == 0 ? absl::OkStatus() : absl::DataLossError("some keys are not right");
}

absl::Status Measure(const Flags& flags) {
  const auto plan = flags.plan.MakePlan();
  if (!plan.ok()) return plan.status();
  if (flags.load) {
    const auto bytes = bench::Load(*plan);
    if (!bytes.ok()) return bytes.status();
    fmt::print(stderr, "Loaded {:.1f} MB of keys and values.\n", static_cast<double>(*bytes) / 1e6);
  }
  if (flags.verify) return Verify(flags, *plan);
  if (plan->schedule.events.empty() && plan->schedule.duration == 0ns) return absl::OkStatus();
  const auto recording = bench::Run(*plan);
  return recording.ok() ? Report(flags, *recording) : recording.status();
}

// Recordings that overlap in time are one run from several machines. Other runs are joined end to
// end.
absl::Status Merge(const Flags& flags) {
  std::vector<bench::Recording> runs;
  for (const std::string& path : flags.merged_paths) {
    std::ifstream file(path);
    auto recording = bench::Recording::Decode(file);
    if (!recording.ok()) {
      return absl::DataLossError(fmt::format("{} is not from --save: {}", path,
                                             std::string(recording.status().message())));
    }
    const auto meanwhile = std::ranges::find_if(runs, [&](const bench::Recording& run) {
      return !run.EndsBefore(*recording) && !recording->EndsBefore(run);
    });
    if (meanwhile != runs.end()) {
      meanwhile->Absorb(*recording);
    } else if (runs.empty() || runs.front().window == recording->window) {
      runs.push_back(*std::move(recording));
    } else {
      return absl::InvalidArgumentError(path + " is a separate run with another --window");
    }
  }
  for (size_t i = 1; i < runs.size(); ++i) runs.front().Append(std::move(runs[i]));
  return Report(flags, runs.front());
}

absl::Status ServeFloor(Flags& flags) {
  auto sizes = bench::ValueSizes::Parse(flags.floor_value_sizes);
  if (!sizes.ok()) return sizes.status();
  flags.floor.value_sizes = *std::move(sizes);
  return flags.floor.Serve();
}

void DefineOutput(CLI::App& app, Flags& flags) {
  // It gains output that a program can read. It is off because people read text more easily; turn
  // it on in scripts. No gain was measured, and the journal has no entry for it.
  app.add_flag("--json", flags.json, "Print the summary as JSON");
  app.add_option("--summary", flags.summary_path, "Write that JSON to this file");
  app.add_option("--svg", flags.svg_path, "Draw the timeline in this file");
  app.add_option("--save", flags.recording_path, "Write every histogram to this file, for merge");
}

void DefineFloor(CLI::App& app, Flags& flags) {
  app.option_defaults()->always_capture_default();
  app.add_option("--host", flags.floor.first.host, "The address to listen on");
  app.add_option("--hosts", flags.floor.hosts, "All that run this command; they share the slots")
      ->delimiter(',')
      ->default_str("");
  app.add_option("--port", flags.floor.first.port, "The first thread's port");
  app.add_option("--threads", flags.floor.threads, "Each is a node")->check(CLI::Range(1, 1024));
  AddCpusFlag(app, flags.floor.cpus, "Pin the threads to these");
  app.add_option("--value-size", flags.floor_value_sizes, "Of the values that it makes up");
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  CLI::App* merge = app.add_subcommand("merge", "Report on several machines or runs together");
  merge->add_option("files", flags->merged_paths, "From --save; first those that ran the events")
      ->required()
      ->check(CLI::ExistingFile);
  DefineOutput(*merge, *flags);
  CLI::App* floor = app.add_subcommand("floor", "Serve with no store, to measure against");
  DefineFloor(*floor, *flags);
  merge->footer("Example:\n  gimbal bench merge first.run second.run --svg timeline.svg");
  floor->footer("Example:\n  gimbal bench floor --port 7100 --threads 2");

  // It makes reads find their keys. It is off because it overwrites them and takes time; turn it on
  // for the first run on a cluster. No gain was measured, and the journal has no entry for it.
  app.add_flag("--load", flags->load, "First write every key; with --duration 0, do only that");
  app.add_flag("--verify", flags->verify, "Instead of sending traffic, read and check every key");
  DefineOutput(app, *flags);
  flags->plan.Define(app);
  app.footer(
      "Examples:\n"
      "  gimbal bench --load --keys 100000 --rate 20000 --auction 40\n"
      "  gimbal bench --keys 100000 --rate 20000 --event 'gimbal move 0-4095 --to s5'");
  return [flags, merge, floor] {
    RaiseDescriptorLimit();
    if (merge->parsed()) return Merge(*flags);
    return floor->parsed() ? ServeFloor(*flags) : Measure(*flags);
  };
}

const Subcommand kBench("bench", "Measure any Redis Cluster's latency, and check its answers",
                        Define);

}  // namespace
}  // namespace gimbal::bench_command
