#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "sim/cases/suites.h"
#include "sim/runner/campaign.h"
#include "sim/runner/planted.h"
#include "sim/stories/stories.h"
#include "sim/world/failure.h"

// Read by jemalloc. A run keeps walking over each shard's 16,384 slots, which is quicker when their
// objects lie side by side on huge pages (journal/ci-in-one-queue.md).
const char* malloc_conf = "thp:always,metadata_thp:always,dirty_decay_ms:60000";

namespace gimbal::sim {
namespace {

struct Options {
  std::vector<std::string> cases{"swarm"};
  uint64_t seed = 1;
  uint64_t seeds = 1;
  uint64_t script_seeds = 1;
  size_t jobs = std::max(1U, std::thread::hardware_concurrency());
  int trace = 0;
  bool list = false;
  std::string plant;
  std::string marks_in;
  std::string bugs_in;
  std::string catchers;
  bool hunt = false;
};

Case SwarmCase(std::string name, SwarmOptions options) {
  return {std::move(name), [options](World& world) { return RunSwarm(world, options); }};
}

// The variants of the one general swarm.
void AddGeneralSwarms(std::vector<Case>& all) {
  all.push_back(SwarmCase("swarm", {}));
  all.push_back(SwarmCase("swarm-with-disks", {.disks = true}));
  all.push_back(SwarmCase("swarm-compound", {.compound = true}));
  all.push_back(SwarmCase("swarm-since", {.since = true}));
  all.push_back(SwarmCase("swarm-waves", {.waves = true}));
  all.push_back(
      SwarmCase("swarm-waves-sigterm-memory", {.waves = true, .memory = true, .sigterms = true}));
  all.push_back(SwarmCase("swarm-waves-with-disks", {.disks = true, .waves = true}));
  all.push_back(SwarmCase("swarm-memory", {.memory = true}));
  all.push_back(SwarmCase("swarm-crowded-moves",
                          {.collections = true, .memory = true, .crowded_moves = true}));
  all.push_back(SwarmCase("swarm-sigterm", {.sigterms = true}));
  all.push_back(SwarmCase("swarm-sigterm-with-disks", {.disks = true, .sigterms = true}));
  all.push_back(SwarmCase("swarm-planned-restarts",
                          {.disks = true, .sigterms = true, .planned_restarts = true}));
  all.push_back(SwarmCase("swarm-latecomers", {.disks = true, .latecomers = true}));
  all.push_back(SwarmCase("swarm-latecomers-on-three-machines",
                          {.disks = true, .latecomers = true, .three_machines = true}));
  all.push_back(SwarmCase("swarm-kept-memory",
                          {.sigterms = true, .planned_restarts = true, .keeps_memory = true}));
  all.push_back(
      SwarmCase("swarm-kept-memory-with-disks",
                {.disks = true, .sigterms = true, .planned_restarts = true, .keeps_memory = true}));
  all.push_back(SwarmCase("swarm-sigterm-memory", {.memory = true, .sigterms = true}));
  all.push_back(
      SwarmCase("swarm-three-machines", {.waves = true, .sigterms = true, .three_machines = true}));
  all.push_back(SwarmCase(
      "swarm-three-machines-with-disks",
      {.disks = true, .sigterms = true, .planned_restarts = true, .three_machines = true}));
  all.push_back(SwarmCase("swarm-clocks", {.clocks = true}));
  all.push_back(SwarmCase("swarm-limping", {.limps = true}));
  all.push_back(SwarmCase("swarm-collections", {.collections = true}));
  all.push_back(SwarmCase("swarm-collections-with-disks", {.disks = true, .collections = true}));
  all.push_back(SwarmCase("swarm-collections-memory", {.collections = true, .memory = true}));
  all.push_back(SwarmCase("swarm-lists-and-sets", {.scripts = true, .collections = true}));
  all.push_back(SwarmCase("swarm-feed", {.feed = true}));
  all.push_back(SwarmCase("swarm-feed-collections", {.collections = true, .feed = true}));
  all.push_back(
      SwarmCase("swarm-feed-lists", {.scripts = true, .collections = true, .feed = true}));
  all.push_back(SwarmCase("swarm-feed-waves", {.compound = true, .waves = true, .feed = true}));
  all.push_back(
      SwarmCase("swarm-feed-with-disks", {.disks = true, .sigterms = true, .feed = true}));
  all.push_back(SwarmCase("swarm-scripts", {.scripts = true}));
  all.push_back(SwarmCase("swarm-proxies", {.proxies = true}));
  all.push_back(SwarmCase("swarm-proxies-clocks", {.clocks = true, .proxies = true}));
  all.push_back(SwarmCase("swarm-proxies-compound", {.compound = true, .proxies = true}));
  all.push_back(SwarmCase("swarm-proxies-sigterm-memory",
                          {.memory = true, .sigterms = true, .proxies = true}));
}

std::vector<Case> AllCases() {
  std::vector<Case> all = Stories();
  AddGeneralSwarms(all);
  all.push_back({"swarm-of-full-clusters", RunFullSwarm});
  all.push_back({"swarm-of-full-machines", RunFullMachinesSwarm});
  all.push_back(
      {"swarm-of-stopped-machines", [](World& w) { return RunMachineSwarm(w, Memory::kAmple); }});
  all.push_back({"swarm-of-stopped-full-machines",
                 [](World& w) { return RunMachineSwarm(w, Memory::kTight); }});
  all.push_back({"swarm-of-sweeps", RunSweepSwarm});
  all.push_back({"swarm-of-restarts", RunRestartSwarm});
  all.push_back({"swarm-of-kept-restarts", RunKeptRestartSwarm});
  all.push_back({"swarm-of-waits", RunWaitAofSwarm});
  all.push_back({"swarm-of-returns", RunReturnSwarm});
  all.push_back(
      {"swarm-of-power-cuts", [](World& w) { return RunPowerCutSwarm(w, DiskBacklog::kSmall); }});
  all.push_back({"swarm-of-power-cuts-strict",
                 [](World& w) { return RunPowerCutSwarm(w, DiskBacklog::kReal); }});
  all.push_back({"swarm-of-disasters", RunDisasterSwarm});
  all.push_back({"swarm-of-losses", [](World& w) { return RunLossSwarm(w, Loss::kOfServers); }});
  all.push_back({"swarm-of-recoveries", [](World& w) { return RunLossSwarm(w, Loss::kOfPower); }});
  std::ranges::move(AimedCrashes(), std::back_inserter(all));
  std::ranges::move(PairsOfOrders(), std::back_inserter(all));
  std::ranges::move(Crowds(), std::back_inserter(all));
  all.push_back({"noise", [](World& w) { return RunAmidNoise(w, 200); }, 600});
  all.push_back({"noise-among-1000", [](World& w) { return RunAmidNoise(w, 1000); }, 3600});
  all.push_back({.name = "large", .run = RunLargeCluster, .seconds_max = 600});
  return all;
}

struct Choice {
  Case what;
  uint64_t seeds;
};

// Those with long runs, which have few seeds, come first, so that no job is left alone at the end.
std::vector<Choice> ChooseCases(const Options& options) {
  const std::vector<Case> all = AllCases();
  std::vector<Choice> chosen;
  for (const std::string& wanted : options.cases) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(wanted, ':');
    const auto& [name, count] = parts;
    uint64_t seeds = name.starts_with("swarm") ? options.seeds : options.script_seeds;
    Expect(count.empty() || absl::SimpleAtoi(count, &seeds), "seeds are given as NAME:NUMBER");
    const size_t before = chosen.size();
    for (const Case& each : all) {
      if (each.name == name || (name.ends_with('/') && each.name.starts_with(name))) {
        chosen.push_back({each, seeds});
      }
    }
    Expect(chosen.size() > before, "there is no case {}", name);
  }
  std::ranges::stable_sort(chosen, {}, [](const Choice& choice) {
    return std::pair(-choice.what.seconds_max, choice.seeds);
  });
  return chosen;
}

bool RunHere(const Trial& trial, Verbosity verbosity) {
  const Result result = RunTrial(trial, verbosity);
  fmt::print("{}\nfingerprint {:016x}\n", result.failure.empty() ? "passed" : result.failure,
             result.fingerprint);
  return result.failure.empty();
}

bool Run(const Options& options) {
  const std::vector<Choice> chosen = ChooseCases(options);
  if (options.list) {
    for (const Choice& each : chosen) fmt::print("{}\n", each.what.name);
    return true;
  }
#ifndef GIMBAL_PLANTED_BUGS
  Expect(options.plant.empty() && options.bugs_in.empty(),
         "bugs can be planted only in a build made with `cmake --preset planted`");
#endif
  std::vector<Trial> trials;
  for (const auto& [what, seeds] : chosen) {
    for (uint64_t i = 0; i < seeds; ++i) trials.push_back({&what, options.seed + i, options.plant});
  }

  if (!options.bugs_in.empty()) {
    return (options.hunt ? HuntPlantedBugs : CheckPlantedBugs)(
        trials, options.jobs, NamesPassedTo("Planted", options.bugs_in), options.catchers);
  }
  if (trials.size() == 1) return RunHere(trials.front(), static_cast<Verbosity>(options.trace));
  Expect(options.trace == 0, "--trace takes one case and one seed");
  std::set<std::string> marks;
  if (!options.marks_in.empty()) marks = NamesPassedTo("Mark", options.marks_in);
  return RunCampaign(trials, options.jobs, marks);
}

}  // namespace
}  // namespace gimbal::sim

int main(int argc, char** argv) {
  gimbal::sim::Options options;
  CLI::App app{"Runs whole Gimbal clusters on one thread, in virtual time, under faults."};
  app.option_defaults()->always_capture_default();
  app.add_option(
         "--cases", options.cases,
         "swarm, large, aimed/, pair/, story/ or one from --list; NAME:N runs N seeds of it")
      ->delimiter(',');
  // It shows what --cases selects. It is off because nothing then runs; turn it on to find a case's
  // name. No gain was measured, and the journal has no entry for it.
  app.add_flag("--list", options.list, "Name the chosen cases instead of running them");
  app.add_option("--seed", options.seed, "The first seed");
  app.add_option("--seeds", options.seeds, "How many seeds each swarm runs");
  app.add_option("--script-seeds", options.script_seeds, "How many every other case runs");
  app.add_option("--jobs", options.jobs, "Runs at a time")
      ->envname("JOBS")
      ->check(CLI::PositiveNumber);
  app.add_option("--trace", options.trace, "Print 1: events; 2: messages too; 3: heartbeats too")
      ->check(CLI::Range(0, 3));
  app.add_option("--marks-in", options.marks_in, "Fail unless every mark in this folder is reached")
      ->check(CLI::ExistingDirectory);
  app.add_option("--plant", options.plant, "Switch one safety rule off");
  auto* catchers =
      app.add_option("--catchers", options.catchers, "The list of what catches each bug");
  app.add_option("--bugs-in", options.bugs_in, "Plant each bug in this folder; all must be caught")
      ->check(CLI::ExistingDirectory)
      ->needs(catchers);
  // It brings the list up to date. It is off because a search is slow, and would hide that a story
  // has lost its point; `./dev hunt` turns it on (journal/quick-ci.md).
  app.add_flag("--hunt", options.hunt, "Search for what the list lacks, and rewrite it");
  CLI11_PARSE(app, argc, argv);

  try {
    return gimbal::sim::Run(options) ? 0 : 1;
  } catch (const gimbal::sim::Failure& failure) {
    fmt::print(stderr, "gimbal-sim: {}\n", failure.what());
    return 2;
  }
}
