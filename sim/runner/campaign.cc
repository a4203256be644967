#include "sim/runner/campaign.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <fstream>
#include <map>
#include <sstream>
#include <utility>
#include <vector>

namespace gimbal::sim {
namespace {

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
    fmt::print("  outages in {} runs: median {} ms, p90 {} ms, p99 {} ms\n", runs_.size(),
               of_one_in(2), of_one_in(10), of_one_in(100));
    for (const auto& [outage, trial] : runs_ | std::views::take(kShown)) {
      fmt::print("    {} ms in {}\n", outage / 1ms, HowToRepeat(*trial));
    }
  }

 private:
  static constexpr size_t kShown = 3;

  std::vector<std::pair<Duration, const Trial*>> runs_;
};

// The runs of one swarm, or of all the scripts of one kind.
struct Group {
  size_t runs = 0;
  Duration processor_time{};
  Outages outages;
};

std::string GroupOf(const Case& what) { return what.name.substr(0, what.name.find('/')); }

// A mark that only a special swarm reaches, by luck, needs a story.
bool CountsForMarks(const Case& what) {
  return what.name == "swarm" || what.name.find('/') != std::string::npos;
}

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
  std::map<std::string, Group> groups;
  size_t finished = 0;
  size_t failed = 0;
  RunInPool(trials, jobs, [&](const Trial& trial, const Result& result) {
    if (!result.failure.empty()) {
      ++failed;
      fmt::print("FAILED {}: {}\n", HowToRepeat(trial), result.headline());
      std::fflush(stdout);
    }
    if (++finished % 5000 == 0) {
      fmt::print(stderr, "{} of {} runs, {} failed\n", finished, trials.size(), failed);
    }
    AddTo(sum, result);
    Group& group = groups[GroupOf(*trial.what)];
    ++group.runs;
    group.processor_time += result.processor_time;
    group.outages.Add(trial, result.tally.longest_outage);
    if (CountsForMarks(*trial.what)) {
      for (const std::string& mark : result.marks) marks.erase(mark);
    }
    return true;
  });

  for (auto& [name, group] : groups) {
    fmt::print("{}: {} runs, {:.0f} s of CPU\n", name, group.runs, Seconds(group.processor_time));
    group.outages.Print();
  }
  for (const std::string& mark : marks) fmt::print("NEVER REACHED {}\n", mark);
  fmt::print("{} runs, {} failed: {} operations, {} moves, {} faults, {} events\n", trials.size(),
             failed, sum.tally.operations, sum.tally.moves, sum.tally.faults, sum.events);
  fmt::print("{:.0f} s simulated in {:.1f} s with {} jobs\nfingerprint {:016x}\n",
             Seconds(sum.simulated), Seconds(std::chrono::steady_clock::now() - began), jobs,
             sum.fingerprint);
  return failed == 0 && marks.empty();
}

}  // namespace gimbal::sim
