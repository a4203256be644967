#pragma once

#include <optional>
#include <utility>

#include "command/command.h"

namespace gimbal::gateway {

// For a client that has asked for `ordered`. KeyOrder keeps a row of commands on one slot in order,
// so only a command that leaves that slot must wait for all earlier ones. The keys of one command
// still go side by side.
class OrderAcrossSlots {
 public:
  // For each command on keys, in turn.
  bool MustAwaitEarlierOnes(const Route& route) {
    const std::optional<Slot> slot = route.must_be_split ? std::nullopt : route.slot;
    return std::exchange(last_slot_, slot) != slot || !slot;
  }

 private:
  // Nothing after a command that spans slots.
  std::optional<Slot> last_slot_;
};

}  // namespace gimbal::gateway
