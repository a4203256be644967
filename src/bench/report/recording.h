#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <cstdint>
#include <istream>
#include <string>
#include <vector>

#include "base/histogram.h"

namespace gimbal::bench {

enum Series : uint8_t { kAll, kMoving, kReads, kWrites, kAuctions, kSendLag, kSeriesCount };
inline constexpr std::array<const char*, kSeriesCount> kSeriesNames = {
    "all", "moving", "reads", "writes", "auctions", "send_lag"};

// kBusyMicroseconds is the time that the generator's threads spent sending and receiving.
enum Count : uint8_t {
  kRedirects,
  kRetries,
  kHedges,
  kMapLoads,
  kLateAuctions,
  kBusyMicroseconds,
  kCountCount
};
inline constexpr std::array<const char*, kCountCount> kCountNames = {
    "redirects", "retries", "hedges", "map_loads", "late_auctions", "busy_us"};

// What became of the requests that were due in some stretch of time.
struct Tally {
  std::array<Histogram, kSeriesCount> series;
  std::array<uint64_t, kCountCount> counts{};
  // The longest that some slots served no read, or no write, while one was waiting.
  Duration outage{};

  void Merge(const Tally& other);
};

enum Phase : uint8_t { kBefore, kDuring, kAfter, kControl, kFinal, kUnmeasured };
inline constexpr std::array<const char*, kUnmeasured> kPhaseNames = {"before", "during", "after",
                                                                     "control", "final"};

struct CommandOutcome {
  std::string command;
  int exit_code = 0;
  std::string output;
};

struct Period {
  Phase phase = kUnmeasured;
  // Since the run's start.
  Duration start{};
  Duration end{};
  CommandOutcome outcome;  // If a command's running made the period.
  Tally tally;
  size_t event = 0;  // The periods of one event are consecutive.
};

// All that a run measured, cut two ways: by what was going on, and by the clock.
struct Recording {
  WallMs started = 0;
  Duration window{};
  std::vector<Period> periods;
  std::vector<Tally> windows;
  uint64_t keys_read_back = 0;  // After the last period; their faults are among the wrong answers.
  uint64_t wrong_answers = 0;
  // The first few of each.
  std::vector<std::string> wrong_examples;
  std::vector<std::string> failure_examples;

  std::string Encode() const;
  static absl::StatusOr<Recording> Decode(std::istream& input);

  // Null outside the run.
  Period* PeriodAt(Duration time);
  // Adds what another machine measured meanwhile. It did not know this one's periods, so each of
  // its windows goes to the period that holds the window's middle.
  void Absorb(const Recording& other);
  // Adds the events of a run that began after this one ended, and has windows of the same length.
  void Append(Recording later);
  bool EndsBefore(const Recording& other) const;
};

inline Duration FromSeconds(double seconds) {
  return Duration{static_cast<int64_t>(seconds * 1e9)};
}

}  // namespace gimbal::bench
