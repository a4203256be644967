#pragma once

// A server has another one answer a client's read. See shard/read_relay.h.

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/fields.h"

namespace gimbal {

// A later read of the same pipeline and slot, or its reply.
struct FurtherRead {
  uint64_t id = 0;
  std::vector<std::string_view> args;
  GIMBAL_FIELDS(id, args)

  bool Valid() const { return !args.empty(); }
};
struct FurtherReply {
  uint64_t id = 0;
  std::string_view resp;
  GIMBAL_FIELDS(id, resp)

  bool Valid() const { return !resp.empty(); }
};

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
  // Since format 7.
  std::vector<FurtherRead> further;
  GIMBAL_FIELDS(id, slot, args, is_resp3, small_only, cost_max_ms, further)

  bool Valid() const { return slot < kSlotCount && !args.empty(); }
};

struct RelayedReply {
  uint64_t id = 0;
  // As the client gets it.
  std::string_view resp;
  // It was refused because of `small_only`.
  bool is_large = false;
  // To the first few of those, which were run in order after it. Since format 7.
  std::vector<FurtherReply> further;
  GIMBAL_FIELDS(id, resp, is_large, further)

  bool Valid() const { return !resp.empty(); }
};

}  // namespace gimbal
