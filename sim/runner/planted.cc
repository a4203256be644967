#include "sim/runner/planted.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <optional>
#include <utility>
#include <vector>

namespace gimbal::sim {
namespace {

// Some stories walk into their trap with only one seed in four, and any change of the protocol
// changes which.
constexpr int kCatchingSeedsMax = 40;

// By bug, the name of a case.
using Catchers = std::map<std::string, std::string, std::less<>>;

Catchers ReadCatchers(const std::filesystem::path& list) {
  Catchers catchers;
  std::ifstream file(list);
  for (std::string bug, name; file >> bug >> name;) catchers[bug] = name;
  return catchers;
}

// Returns those of the listed cases that do catch their bugs. Most need only their first seed.
Catchers ConfirmCatchers(std::span<const Trial> trials, size_t jobs,
                         const std::set<std::string>& bugs, const Catchers& listed) {
  std::vector<Trial> uncaught;
  for (const auto& [bug, name] : listed) {
    const auto first = std::ranges::find(trials, name, [](auto& one) { return one.what->name; });
    if (first != trials.end() && bugs.contains(bug)) {
      uncaught.push_back({first->what, first->seed, bug});
    }
  }
  const auto is_given = [&](const Trial& trial) {
    return std::ranges::any_of(trials, [&](const Trial& given) {
      return given.what == trial.what && given.seed == trial.seed;
    });
  };
  Catchers confirmed;
  std::vector<Trial> controls;
  for (int round = 0; round < kCatchingSeedsMax && !uncaught.empty(); ++round) {
    RunInPool(uncaught, jobs, [&](const Trial& trial, const Result& result) {
      if (result.failure.empty()) return true;
      confirmed.emplace(trial.bug, trial.what->name);
      if (!is_given(trial)) controls.push_back({trial.what, trial.seed, {}});
      return true;
    });
    std::erase_if(uncaught, [&](const Trial& trial) { return confirmed.contains(trial.bug); });
    for (Trial& trial : uncaught) ++trial.seed;
  }
  RunInPool(controls, jobs, [&](const Trial& trial, const Result& result) {
    if (result.failure.empty()) return true;
    fmt::print("FAILED without a bug {}: {}\n", HowToRepeat(trial), result.headline());
    std::erase_if(confirmed, [&](const auto& entry) { return entry.second == trial.what->name; });
    return true;
  });
  return confirmed;
}

// A search ends at the first failure, so it tries every case once before any twice, and those that
// have been quick before the others.
class Search {
 public:
  Search(std::span<const Trial> trials, size_t jobs)
      : trials_(trials.begin(), trials.end()), jobs_(jobs) {}

  std::optional<std::string> FindCatcher(std::string_view bug) {
    std::ranges::stable_sort(trials_, {}, [&](const Trial& trial) {
      return std::pair(trial.seed, events_[trial.what]);
    });
    for (Trial& trial : trials_) trial.bug = bug;
    std::optional<std::string> catcher;
    RunInPool(trials_, jobs_, [&](const Trial& trial, const Result& result) {
      events_[trial.what] = std::max(events_[trial.what], result.events);
      if (result.failure.empty()) return true;
      fmt::print("caught by {}: {}\n", HowToRepeat(trial), result.headline());
      catcher = trial.what->name;
      return false;
    });
    return catcher;
  }

 private:
  std::vector<Trial> trials_;
  size_t jobs_;
  std::map<const Case*, uint64_t> events_;
};

}  // namespace

bool CheckPlantedBugs(std::span<const Trial> trials, size_t jobs, const std::set<std::string>& bugs,
                      const std::filesystem::path& list) {
  const Catchers listed = ReadCatchers(list);
  const Catchers confirmed = ConfirmCatchers(trials, jobs, bugs, listed);
  for (const std::string& bug : bugs) {
    if (confirmed.contains(bug)) continue;
    fmt::print("MISSED {}, by {}; `./dev hunt` looks for a story that catches it\n", bug,
               listed.contains(bug) ? listed.at(bug) : "being unlisted");
  }
  fmt::print("{} planted bugs, {} missed\n", bugs.size(), bugs.size() - confirmed.size());
  return !bugs.empty() && confirmed.size() == bugs.size();
}

bool HuntPlantedBugs(std::span<const Trial> trials, size_t jobs, const std::set<std::string>& bugs,
                     const std::filesystem::path& list) {
  Catchers catchers = ConfirmCatchers(trials, jobs, bugs, ReadCatchers(list));
  Search search(trials, jobs);
  for (const std::string& bug : bugs) {
    if (catchers.contains(bug)) continue;
    if (const auto catcher = search.FindCatcher(bug)) {
      catchers[bug] = *catcher;
    } else {
      fmt::print("MISSED {}, by every case\n", bug);
    }
  }
  std::ofstream file(list);
  for (const auto& [bug, name] : catchers) file << bug << ' ' << name << '\n';
  fmt::print("{} planted bugs, {} missed\n", bugs.size(), bugs.size() - catchers.size());
  return file.flush() && catchers.size() == bugs.size();
}

}  // namespace gimbal::sim
