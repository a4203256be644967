#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>

#include "base/time.h"
#include "command/command.h"
#include "shard/held_args.h"

namespace gimbal {

// What a request is waiting for.
struct Wait {
  enum class For : uint8_t {
    kNothing,
    // Any change to the slot's membership, leases or map entry. The request has not run.
    kChange,
    // A priority pull of the key whose hash is `value`. The request has not run.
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

// How a request is to be run. This is decided when it arrives.
struct Call {
  Route route;
  Protocol protocol = Protocol::kResp2;
  bool backups_may_read = false;
  bool skips_filling = false;
  // It is refused if it turns out to be costly or to have a long reply.
  bool small_only = false;
};

struct Request;

// The waitlist tells a request's waiter when the wait has ended.
class Waiter {
 public:
  enum class End : uint8_t {
    // What held the request may have gone, so it should be run again.
    kWoken,
    // After any of the following, the request must leave the waitlist.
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
  // Numbers the requests in their order of arrival at the shard.
  uint64_t serial = 0;
  // When the request reached this machine.
  Instant arrived;
  Instant deadline;
  Call call;
  State state = State::kHeld;
  // A held request that waits for nothing should be run again, once earlier requests allow.
  Wait wait;
  // The request's places in the waitlist.
  struct Ring {
    Request* next = nullptr;
    Request* previous = nullptr;
  } same_wait;
  size_t index = 0;
  // The request has an entry in the log, so it can no longer be refused.
  bool ordered = false;
  // The request could not run when it arrived.
  bool was_held = false;
  // The request needs more than a turn's budget, and so runs only from the run queue's costly lane.
  bool costly = false;
  // The request has waited in the costly lane, or for room in the log.
  bool delayed_by_load = false;
  // The arguments are kept only while the request is held.
  HeldArgs args;
  std::string reply;
  // The size and number of the replies that came after this one and were ready at once.
  size_t later_bytes = 0;
  size_t later_count = 0;
  // The request's size, as counted against the limits.
  size_t bytes = 0;
};

}  // namespace gimbal
