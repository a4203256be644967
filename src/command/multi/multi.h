#pragma once

// MULTI gathers requests, and EXEC turns them into one request that carries them all. The shard
// holds, repeats and commits that like any other, so a transaction is one log entry. TRANSACT is
// such a request that a client has put together itself.

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "command/table.h"

namespace gimbal {

inline constexpr std::string_view kNoRoomForTransaction =
    "ERR transaction too large: it may hold 8 MiB";

// Both write the reply. The second is for a command whose `result` is known before EXEC.
void QueueRequest(const Route& route, Args args, MultiState& multi, Reply& reply);
void QueueResult(std::string_view result, MultiState& multi, Reply& reply);

// Ends the transaction. Returns the route of the request that is put in `request`, or replies.
// One that has a watch is never split, since the watch could guard only a part.
Route PrepareExec(const Command& exec, MultiState& multi, bool may_be_split,
                  std::vector<std::string>& request, Reply& reply);

// The parts of the request that PrepareExec() made.
struct ExecArguments {
  static ExecArguments Of(Args exec);

  size_t count = 0;
  // As in MultiState.
  std::string_view queued;
  // Each key, then its stamp.
  Args watched;
};

// Calls `run` with each queued request, until it returns false.
void ForEachQueued(std::string_view queued, absl::FunctionRef<bool(Args)> run);

// In the place of TRANSACT's number of watches. See its summary.
inline constexpr std::string_view kUntilError = "UNTILERROR";
inline constexpr std::string_view kInTurn = "INTURN";

struct TransactArguments {
  // Nothing if the counts do not fit the words.
  static std::optional<TransactArguments> Of(Args transact);

  Args watched;
  std::vector<Args> requests;
  bool stops_at_an_error = false;
  bool is_in_turn = false;
};

namespace handlers {

NodeHandler Multi, Discard, Watch, Unwatch;
// Takes the request that PrepareExec() made.
SlotHandler Exec;
SlotHandler Transact, Stamp;

}  // namespace handlers
}  // namespace gimbal
