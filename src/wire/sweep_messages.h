#pragma once

// A node has a slot's owner do its part of a SCAN or FLUSHALL. See wire/coverage.h.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/ids.h"
#include "base/slot.h"
#include "base/time.h"

namespace gimbal {

struct SweepRequest {
  // Its sender never uses one twice.
  uint64_t id = 0;
  bool flushes = false;
  SlotRange slots;

  // For a scan: where in the first slot to begin, and the client's options.
  uint32_t hash_from = 0;
  uint32_t count = 0;
  std::string pattern;
  std::optional<std::string> type;

  // For a flush: nothing is deleted once the owner's monotonic clock has passed this. Without it
  // the request only reads that clock.
  std::optional<Instant> lease_end;
  // The owner refuses unless a client has just flushed it too.
  bool only_in_a_round = false;

  GIMBAL_FIELDS(id, flushes, slots, hash_from, count, pattern, type, lease_end, only_in_a_round)
};

// Every deletion from these slots is at or before this commit point.
struct Flushed {
  SlotRange slots;
  Version through{};
  GIMBAL_FIELDS(slots, through)
};

// The request will do nothing more.
struct SweepReply {
  uint64_t id = 0;
  // As a client would get it. If there is one, the other fields mean nothing.
  std::string error;

  // For a scan: the place to go on from, as (slot << 32 | hash), and what it met before that.
  uint64_t next_place = 0;
  uint32_t visited = 0;
  std::vector<std::string> keys;

  // For a flush: the owner's monotonic clock, and the slots that it has not emptied.
  Instant clock;
  std::optional<SlotRange> unfinished;
  // For the client's WAITAOF, even if there is an error.
  std::vector<Flushed> flushed;

  GIMBAL_FIELDS(id, error, next_place, visited, keys, clock, unfinished, flushed)
};

}  // namespace gimbal
