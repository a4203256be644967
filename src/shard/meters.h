#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/latency_counts.h"
#include "base/time.h"

namespace gimbal {

// How long one shard's requests and background slices take. Only its own thread touches these.
struct Meters {
  // Requests wait behind a slice, so none should take longer.
  static constexpr Duration kSliceMax = 100us;

  // Requests that did not wait share their turn's duration, which saves reading the clock for each.
  void NoteTurn(Duration from_waking_to_sent) {
    if (answered_this_turn == 0) return;
    immediate.Record(from_waking_to_sent, std::exchange(answered_this_turn, 0));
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
  uint64_t answered_this_turn = 0;

  LatencyCounts slices;
  uint64_t stalls = 0;
  Duration longest_slice{};
};

}  // namespace gimbal
