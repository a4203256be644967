#pragma once

// A server has another one answer a client's read. See shard/read_relay.h.

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/fields.h"

namespace gimbal {

struct RelayedRead {
  // A repeat has the same one, and either reply will do.
  uint64_t id = 0;
  Slot slot = 0;
  // The user's rights have been checked, and any script is there in full.
  std::vector<std::string_view> args;
  bool is_resp3 = false;
  // It is refused if it is costly or has a long reply.
  bool small_only = false;
  // Its user's limit, or 0. Since format 7.
  uint8_t cost_max_ms = 0;
  GIMBAL_FIELDS(id, slot, args, is_resp3, small_only, cost_max_ms)

  bool Valid() const { return slot < kSlotCount && !args.empty(); }
};

struct RelayedReply {
  uint64_t id = 0;
  // As the client gets it.
  std::string_view resp;
  // It was refused because of `small_only`.
  bool is_large = false;
  GIMBAL_FIELDS(id, resp, is_large)

  bool Valid() const { return !resp.empty(); }
};

}  // namespace gimbal
