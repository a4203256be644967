#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>

#include "base/time.h"
#include "command/command.h"
#include "shard/held_args.h"

namespace gimbal {

// What stands between a request and its reply.
struct Wait {
  enum class For : uint8_t {
    kNothing,
    // Any change to the slot's membership, promises or map entry. The request has not run.
    kChange,
    // A priority pull, or at a backup the deletion, of the key whose hash is `value`. The request
    // has not run.
    kKey,
    // The commit of the entry whose version is `value`. The reply is ready.
    kCommit,
  };

  For what = For::kNothing;
  Slot slot = 0;
  uint64_t value = 0;

  bool operator==(const Wait&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Wait& wait) {
    return Hash::combine(std::move(hash), wait.value, wait.slot);
  }
};

// How a request is to be run, as settled when it arrived.
struct Call {
  Route route;
  Protocol protocol = Protocol::kResp2;
  bool backups_may_read = false;
  bool skips_filling = false;
  // It is refused if it turns out to be costly or to have a long reply.
  bool small_only = false;
  // Set once it has waited at a backup for keys to be deleted. An MGET goes on as of that time, or
  // it could for ever meet keys that have expired since.
  WallMs reads_as_of = 0;
};

struct Request;

// Is told by the waitlist when a request of its own has no more to wait for.
class Waiter {
 public:
  enum class End : uint8_t {
    // What held it may have gone, so it should be run again.
    kWoken,
    // After any of these it must leave the waitlist.
    kCommitted,
    kAbandoned,
    kTimedOut,
  };

  virtual ~Waiter() = default;
  virtual void OnWaitEnded(Request& request, End end) = 0;
};

// A request whose reply could not be sent at once.
struct Request {
  enum class State : uint8_t { kHeld, kAwaitingCommit, kAnswered };

  Waiter* waiter = nullptr;
  // In order of arrival at the shard.
  uint64_t serial = 0;
  // When it reached this machine.
  Instant arrived;
  Instant deadline;
  Call call;
  State state = State::kHeld;
  // Nothing while held means that it should be run again, once earlier requests allow.
  Wait wait;
  // Its places in the waitlist.
  struct Ring {
    Request* next = nullptr;
    Request* previous = nullptr;
  } same_wait;
  size_t index = 0;
  // It has an entry in the log, so it can no longer be refused.
  bool ordered = false;
  // It could not run when it arrived.
  bool was_held = false;
  // It needs more than a turn's budget, and so runs only from the run queue's costly lane.
  bool costly = false;
  // It has waited in that lane, or for room in the log.
  bool delayed_by_load = false;
  // It was last held for a whole slot to arrive.
  bool awaits_fill = false;
  // While held.
  HeldArgs args;
  std::string reply;
  // Of the requests that came next and were answered at once.
  size_t later_bytes = 0;
  size_t later_count = 0;
  // As counted against the limits.
  size_t bytes = 0;
};

}  // namespace gimbal
