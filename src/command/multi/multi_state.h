#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/slot.h"

namespace gimbal {

// The memory that a shard's connections hold in unfinished transactions, which they may keep for as
// long as they like. It must outlive their shares.
class MultiBudget {
 public:
  // One connection's part, given back when it is destroyed.
  struct Share {
    MultiBudget& budget;
    size_t bytes = 0;

    ~Share() { budget.used_ -= bytes; }
  };

  // Returns false, and takes nothing, if that would be too much for the connection or the shard.
  bool Take(size_t bytes, std::unique_ptr<Share>& share);

 private:
  size_t used_ = 0;
};

// What a connection has gathered for its next EXEC.
struct MultiState {
  // Between MULTI and EXEC or DISCARD.
  bool open = false;
  // A request was refused while open, so EXEC will be.
  bool refused = false;
  // A WATCH failed, so EXEC behaves as if a key had changed.
  bool watch_failed = false;

  // Of the keys watched and queued.
  std::optional<Slot> slot;
  bool cross_slot = false;
  bool writes = false;

  // Requests in RESP. One with an empty name carries a reply that is known already.
  std::string queued;
  size_t queued_count = 0;
  // Each key, then its stamp.
  std::vector<std::string> watched;
  std::unique_ptr<MultiBudget::Share> share;

  void AddSlot(Slot added) { cross_slot |= slot.emplace(slot.value_or(added)) != added; }
  // Unlike an assignment, this leaves no buffer behind.
  MultiState End() { return std::exchange(*this, {}); }
};

}  // namespace gimbal
