#include "command/request_stats.h"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "command/command.h"

namespace gimbal {
namespace {

// Reading the clock twice in this many calls costs well under a nanosecond for each.
constexpr uint64_t kCallsPerSampleMax = 128;
// Every call is timed until a command has had this many, and then a share that falls in proportion.
constexpr uint64_t kCallsTimedAtFirst = 64;

}  // namespace

void ErrorCounts::NoteError(std::string_view text) {
  const std::string_view kind = text.substr(0, text.find_first_of(" \r"));
  ++counts_[std::find(kKinds.begin(), kKinds.end() - 1, kind) - kKinds.begin()];
}

uint64_t ErrorCounts::Total() const {
  return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
}

void CommandCounts::Entry::NoteSample(Duration took) {
  time += took * weight;
  // The gap varies at random, or it could keep in step with a client's cycle of requests.
  const uint64_t mean = std::min(calls / kCallsTimedAtFirst, kCallsPerSampleMax);
  const uint64_t scrambled = calls * 0x9E3779B97F4A7C15 >> 32;
  weight = countdown = static_cast<uint16_t>(1 + scrambled % (2 * mean + 1));
}

std::vector<CommandCounts::Entry> CommandCounts::Called() const {
  std::vector<Entry> called;
  std::ranges::copy_if(entries_, std::back_inserter(called),
                       [](const Entry& entry) { return entry.calls > 0; });
  std::ranges::sort(called, {}, [](const Entry& entry) { return NameOf(*entry.command); });
  return called;
}

}  // namespace gimbal
