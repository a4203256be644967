#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "base/time.h"
#include "command/command.h"
#include "gateway/key_row.h"
#include "shard/held_args.h"
#include "shard/pipeline_stops.h"

namespace gimbal::gateway {

// A place in a connection's order of replies. Most are requests that the cluster must answer.
// Why a request is not even sent.
enum class Refusal : uint8_t { kNone, kOverItsRate, kOverloaded };

struct RelayedRequest {
  enum class State : uint8_t {
    kBlocked,    // It waits for earlier requests of its connection.
    kSent,       // The library has it.
    kPostponed,  // Its reply found no room. It is sent again when it is first in line.
    kAnswered,
  };

  // How it is sent, and how the cluster's reply becomes the client's.
  enum class Form : uint8_t {
    kPlain,
    kMGet,     // An MGET within one slot.
    kElement,  // One key of an MGET that spans slots, as a GET; or a row of them.
    kPart,     // One slot's keys of any other command that spans slots.
    kLastPart,
    kWhole,  // Not sent, and has no reply. It follows the parts of a read, and has all their keys.
    kWatch,  // Sent as STAMP.
    kExec,   // Sent as TRANSACT.
    kWait,   // Not sent: a write that has been answered is on all its copies.
  };

  bool IsPart() const {
    return form == Form::kPart || form == Form::kLastPart || is_of_a_split_multi;
  }

  bool IsSameReadAs(const RelayedRequest& other) const {
    return may_share_result && other.may_share_result &&
           std::ranges::equal(args.args(), other.args.args());
  }

  size_t MemoryBytes() const {
    return sizeof(RelayedRequest) + args.MemoryBytes() + reply.capacity() +
           slots.size() * kBytesPerSlot + (row == nullptr ? 0 : row->MemoryBytes());
  }

  // For its place in KeyOrder's table.
  static constexpr size_t kBytesPerSlot = 48;

  State state = State::kBlocked;
  Form form = Form::kPlain;
  Protocol protocol = Protocol::kResp2;
  // As in Route.
  const Command* counted_as = nullptr;
  uint8_t key_at = 0;
  bool is_read = false;
  bool writes = false;
  // Such as FLUSHALL, or any write of a client that has asked for order across slots.
  bool writes_any_key = false;
  // It was refused because an earlier request was.
  bool was_stopped = false;
  // It is refused in its turn.
  Refusal refusal = Refusal::kNone;
  bool may_share_result = false;
  // See Run.
  bool may_join_a_run = false;
  // How many requests went in the Run that begins with it; 1 if it went alone.
  uint8_t run_size = 1;
  // Also set for reads that are not sent as plain ones: SCAN, DBSIZE, and an EXEC with no write.
  bool has_read_deadline = false;
  bool is_sweep = false;
  // See SplitTransaction.
  bool is_of_a_split_multi = false;
  // It is under way, and its server has said that it is large.
  bool has_reserved_reply = false;
  // A scan by a user who may see only some keys.
  bool hides_keys = false;
  // The session's round in which it was parsed or, once it is, sent.
  uint64_t round = 0;
  InputPlace place;
  Instant arrived;
  Instant deadline;
  // For a write: later, the cluster may have forgotten that an earlier attempt was applied.
  Instant too_old_at = Instant::max();
  // The same for one with a bare name of the client's, in SessionServices::FullTime().
  Instant repeat_by = Instant::max();
  // The session's time lost to others when this arrived.
  Duration lost_before{};
  // The session's excused time when `deadline` was set.
  Duration excused_before{};
  HeldArgs args;
  // If set, it stands for all these keys and has no `args`. Their replies follow `reply`.
  std::shared_ptr<KeyRow> row;
  std::string reply;
  // What the session has counted for it.
  size_t bytes = 0;

  // These belong to KeyOrder.
  absl::InlinedVector<uint64_t, 1> slots;
  absl::InlinedVector<RelayedRequest*, 1> followers;
  uint32_t blockers = 0;
};

}  // namespace gimbal::gateway
