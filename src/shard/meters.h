#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/latency_counts.h"
#include "base/time.h"

namespace gimbal {

// How long one shard's requests and background slices take. A request's time counts from when it
// reached this machine, so it includes the wait in the socket. Only the shard's thread touches
// these.
struct Meters {
  // Requests wait behind a slice, so none should take longer.
  static constexpr Duration kSliceMax = 100us;
  // Half of the delay for which the coordinator takes a server to be slow.
  static constexpr Duration kBacklogAfter = 4ms;

  // The transport calls these around each Session::Receive(). Requests that are answered at once
  // share the time of the input that they came in, which saves reading the clock for each.
  void BeginInput(Instant arrived) {
    input_arrived = arrived;
    oldest_input = std::min(oldest_input, arrived);
  }
  void NoteUnreadInput(Instant arrived) { oldest_input = std::min(oldest_input, arrived); }
  void EndInput() {
    const Instant arrived = *std::exchange(input_arrived, std::nullopt);
    if (answered_this_turn == 0) return;
    unsent.emplace_back(arrived, std::exchange(answered_this_turn, 0));
  }

  void NoteRepliesSent(Instant turn_began, Instant now) {
    const Instant waiting_since = std::min(std::exchange(oldest_input, Instant::max()), turn_began);
    if (now - waiting_since >= kBacklogAfter) backlog_time += now - turn_began;
    if (answered_this_turn > 0) {
      unsent.emplace_back(turn_began, std::exchange(answered_this_turn, 0));
    }
    for (const auto& [arrived, count] : unsent) immediate.Record(now - arrived, count);
    unsent.clear();
  }

  void NoteWaited(Duration latency, bool was_held) {
    (was_held ? held : replicated).Record(latency);
  }

  void NoteSlice(Duration took) {
    slices.Record(took);
    if (took > kSliceMax) ++stalls;
    longest_slice = std::max(longest_slice, took);
  }

  LatencyCounts AllRequests() const {
    LatencyCounts all = immediate;
    all.Add(replicated);
    all.Add(held);
    return all;
  }

  // Each request is in one of these: answered in the turn that read it; after a commit and nothing
  // else; or held first, for a key, a handover or a promise.
  LatencyCounts immediate;
  LatencyCounts replicated;
  LatencyCounts held;

  // The time spent in turns whose input was not dealt with within kBacklogAfter of its arrival.
  Duration backlog_time{};

  // Requests that went through a Passage.
  uint64_t passed_on = 0;

  Instant late_input_logged_at = Instant::min();

  // Of this turn.
  Instant oldest_input = Instant::max();
  std::optional<Instant> input_arrived;
  uint32_t answered_this_turn = 0;
  // When they arrived, and how many. One turn reads a bounded number of inputs.
  std::vector<std::pair<Instant, uint32_t>> unsent;

  LatencyCounts slices;
  uint64_t stalls = 0;
  Duration longest_slice{};
};

}  // namespace gimbal
