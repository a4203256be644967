#pragma once

// Judges a history against each of the promises in docs/promises.md. No I/O.

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "check/operation.h"

namespace gimbal::check {

enum class Promise : uint8_t {
  kDurable,       // No acknowledged write is lost.
  kLinearizable,  // Each key behaves as one copy.
  kInOrder,       // One connection's commands on a key take effect in the order sent.
  kVersionsRise,
  kAtMostOnce,  // Conditional and ONCE writes.
  kAtomicGroups,
  kTimely,  // A reachable server answers within the bound.
  kDocumentedReplies,
  kAvailable,
  kDecided,  // The judge's own: it gave up on a key, which is never a pass.
};
inline constexpr size_t kPromiseCount = static_cast<size_t>(Promise::kDecided) + 1;

std::string_view NameOf(Promise promise);

// A time in which endpoints `first` to `last` were stopped, paused or cut off.
struct Outage {
  EndpointId first = 0;
  EndpointId last = 0;
  Instant from{};
  Instant to = Instant::max();
  std::optional<uint16_t> recorder;  // If only this one was cut off from them.
};

struct JudgeOptions {
  // Whether the request reached a server that no outage excuses.
  bool WasReachable(const Operation& op) const;

  // How far apart the recorders' clocks may be.
  Duration clock_uncertainty{0};
  // How early or late a key may expire: the most that the servers' wall clocks disagree.
  Duration expiry_slack = 50ms;
  Duration answer_within = 2s;
  std::vector<Outage> outages;
  // Without it, unavailability is only measured.
  std::optional<Duration> available_within;
  // Recorders left on the wrong side of a cut: that they were not served shows no unavailability.
  std::vector<uint16_t> stranded;
  // Set if the run lost more copies than the promises cover.
  bool cluster_down_allowed = false;
  // Set if the history should end with a reading of every key that was written.
  bool ends_with_read_back = false;
  // Counterexamples count their times from here.
  Instant origin{};
};

struct Violation {
  Promise promise{};
  KeyId key = 0;
  std::string counterexample;  // A few lines.
};

// A time in which clients kept asking for a range and nobody was served.
struct Unavailability {
  Instant from{};
  Duration length{0};
  // The requests that show it. With only one or two, much of it may be time in which nobody asked.
  uint32_t requests = 0;
};

struct Verdict {
  bool Passed() const { return examples.empty(); }
  uint64_t Count(Promise promise) const { return violations[static_cast<size_t>(promise)]; }
  uint64_t Count(Outcome outcome) const { return outcomes[static_cast<size_t>(outcome)]; }
  void Add(Violation violation);

  uint64_t operations = 0;
  uint64_t keys = 0;
  uint64_t keys_read_back = 0;
  // Their last reading got CLUSTERDOWN, which was allowed, so nobody knows whether they were kept.
  uint64_t keys_out_of_reach = 0;
  uint64_t acknowledged_writes = 0;
  std::array<uint64_t, kOutcomeCount> outcomes{};
  std::array<uint64_t, kPromiseCount> violations{};
  std::vector<Violation> examples;  // The first few for each promise.
  Duration slowest_answer{0};       // From a reachable server.
  bool availability_judged = false;
  std::array<Unavailability, kRangeCount> reads_unavailable{};
  std::array<Unavailability, kRangeCount> writes_unavailable{};
};

// Adds to `verdict`. A long history may be judged in parts, each of whole ranges of slots.
// Every key must have been absent when the history began.
void Judge(std::vector<Operation> history, const JudgeOptions& options, Verdict& verdict);

Verdict Judge(std::vector<Operation> history, const JudgeOptions& options = {});

// For people: the counts, a line for each promise, and the counterexamples.
std::string Describe(const Verdict& verdict);

}  // namespace gimbal::check
