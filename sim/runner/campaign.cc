#include "sim/runner/campaign.h"

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <fstream>
#include <map>
#include <sstream>
#include <utility>
#include <vector>

#include "sim/world/failure.h"

namespace gimbal::sim {
namespace {

std::string HowToRepeat(const Trial& trial) {
  return fmt::format("--cases {} --seed {}", trial.what->name, trial.seed);
}

std::string_view FirstLine(std::string_view text) { return text.substr(0, text.find('\n')); }

void AddTo(Result& sum, const Result& result) {
  sum.fingerprint += result.fingerprint;
  sum.tally.operations += result.tally.operations;
  sum.tally.moves += result.tally.moves;
  sum.tally.faults += result.tally.faults;
  sum.simulated += result.simulated;
  sum.events += result.events;
}

// A run that only just passes shows a chain of waits that another seed will make too long.
class Outages {
 public:
  void Add(const Trial& trial, Duration outage) {
    if (outage > 0ns) runs_.emplace_back(outage, &trial);
  }

  void Print() {
    if (runs_.empty()) return;
    std::ranges::sort(runs_, std::greater());
    const auto of_one_in = [&](size_t runs) { return runs_[runs_.size() / runs].first / 1ms; };
    fmt::print("outages in {} runs: median {} ms, p90 {} ms, p99 {} ms\n", runs_.size(),
               of_one_in(2), of_one_in(10), of_one_in(100));
    for (const auto& [outage, trial] : runs_ | std::views::take(kShown)) {
      fmt::print("  {} ms in {}\n", outage / 1ms, HowToRepeat(*trial));
    }
  }

 private:
  static constexpr size_t kShown = 8;

  std::vector<std::pair<Duration, const Trial*>> runs_;
};

}  // namespace

std::set<std::string> NamesPassedTo(std::string_view function,
                                    const std::filesystem::path& sources) {
  const std::string call = fmt::format("{}(\"", function);
  std::set<std::string> names;
  for (const auto& file : std::filesystem::recursive_directory_iterator(sources)) {
    if (!file.is_regular_file() || file.path().string().ends_with("_test.cc")) continue;
    const std::string text = (std::ostringstream() << std::ifstream(file.path()).rdbuf()).str();
    for (size_t at = text.find(call); at != std::string::npos; at = text.find(call, at)) {
      at += call.size();
      names.insert(text.substr(at, text.find('"', at) - at));
    }
  }
  return names;
}

bool RunCampaign(std::span<const Trial> trials, size_t jobs, std::set<std::string> marks) {
  const auto began = std::chrono::steady_clock::now();
  Result sum;
  Outages outages;
  size_t finished = 0;
  size_t failed = 0;
  RunInPool(trials, jobs, [&](const Trial& trial, const Result& result) {
    if (!result.failure.empty()) {
      ++failed;
      fmt::print("FAILED {}: {}\n", HowToRepeat(trial), FirstLine(result.failure));
      std::fflush(stdout);
    }
    if (++finished % 5000 == 0) {
      fmt::print(stderr, "{} of {} runs, {} failed\n", finished, trials.size(), failed);
    }
    AddTo(sum, result);
    outages.Add(trial, result.tally.longest_outage);
    for (const std::string& mark : result.marks) marks.erase(mark);
    return true;
  });

  outages.Print();
  for (const std::string& mark : marks) fmt::print("NEVER REACHED {}\n", mark);
  fmt::print("{} runs, {} failed: {} operations, {} moves, {} faults, {} events\n", trials.size(),
             failed, sum.tally.operations, sum.tally.moves, sum.tally.faults, sum.events);
  fmt::print("{:.0f} s simulated in {:.1f} s with {} jobs\nfingerprint {:016x}\n",
             Seconds(sum.simulated), Seconds(std::chrono::steady_clock::now() - began), jobs,
             sum.fingerprint);
  return failed == 0 && marks.empty();
}

bool HuntPlantedBugs(std::span<const Trial> trials, size_t jobs,
                     const std::set<std::string>& bugs) {
  // A hunt ends at the first failure, so it tries every case once before any twice, and those that
  // have been quick before the others.
  std::vector<Trial> ordered(trials.begin(), trials.end());
  std::map<const Case*, uint64_t> events;
  size_t missed = 0;
  for (const std::string& bug : bugs) {
    std::ranges::stable_sort(
        ordered, {}, [&](const Trial& trial) { return std::pair(trial.seed, events[trial.what]); });
    Plant(bug);
    bool caught = false;
    size_t runs = 0;
    RunInPool(ordered, jobs, [&](const Trial& trial, const Result& result) {
      ++runs;
      events[trial.what] = std::max(events[trial.what], result.events);
      caught = !result.failure.empty();
      if (caught) {
        fmt::print("caught {} in {} runs, by {}: {}\n", bug, runs, HowToRepeat(trial),
                   FirstLine(result.failure));
      }
      return !caught;
    });
    if (caught) continue;
    fmt::print("MISSED {}\n", bug);
    ++missed;
  }
  fmt::print("{} planted bugs, {} missed\n", bugs.size(), missed);
  return !bugs.empty() && missed == 0;
}

void Plant([[maybe_unused]] std::string_view bug) {
#ifdef GIMBAL_PLANTED_BUGS
  planted_bug = bug;
#else
  throw Failure("bugs can be planted only in a build made with `cmake --preset planted`");
#endif
}

}  // namespace gimbal::sim
