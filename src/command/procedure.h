#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/slot.h"
#include "command/reply.h"
#include "tablet/transaction.h"

namespace gimbal {

// A command that visits several slots, or must remember what it read. It goes in rounds of steps,
// and each step is run at its slot's owner under the rules for any write. The connection's earlier
// requests end before it begins, and later ones are not read until it has replied.
class Procedure {
 public:
  struct RoundOutcome {
    // Some step could not be answered at once.
    bool waited = false;
    // The reply is due, and the steps of another round would time out.
    bool late = false;
    // The encoded error of a step that failed. What its RunStep() saw then means nothing.
    std::string error;
  };

  virtual ~Procedure() = default;

  // The slots of the next round, each at most once; or none, having written the reply. With neither
  // it is called again, after other connections have had their turn if that is due.
  virtual std::vector<Slot> NextRound(const RoundOutcome& last, Reply& reply) = 0;

  // Asked when a round had neither slots nor a reply. If it returns true, the next round need not
  // come until it has called `wake`, which it must do in time to reply.
  virtual bool Sleep(const std::function<void()>& /*wake*/) { return false; }

  // The client has said how long it may take, so that is not held against its later requests.
  virtual bool HasItsOwnTimeout() const { return false; }

  // If not, a gateway runs it. The others it replaces by requests to the cluster.
  virtual bool NeedsData() const { return true; }

  enum class Steps : uint8_t {
    kRead,
    // Each counts what its whole tablet has committed, so it waits for what others may have seen
    // commit.
    kCount,
    // WAITAOF covers their slots, even where an earlier attempt has left nothing to do.
    kWrite,
  };
  virtual Steps WhatStepsDo() const { return Steps::kRead; }

  // May be run again before its round ends, and then only the last run counts.
  virtual void RunStep(Slot slot, Transaction& transaction) = 0;

  // What it has allocated and keeps between rounds. Its connection is charged for that.
  virtual size_t MemoryBytes() const = 0;
};

}  // namespace gimbal
