#pragma once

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

  // May be run again before its round ends, and then only the last run counts.
  virtual void RunStep(Slot slot, Transaction& transaction) = 0;

  // What it has allocated and keeps between rounds. Its connection is charged for that.
  virtual size_t MemoryBytes() const = 0;
};

}  // namespace gimbal
