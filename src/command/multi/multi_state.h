#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/slot.h"

namespace gimbal {

// What a connection has gathered for its next EXEC.
struct MultiState {
  // Between MULTI and EXEC or DISCARD.
  bool open = false;
  // A request was refused while open, so EXEC will be.
  bool refused = false;
  // The last EXEC got an error from its slot. Redis gives those as the commands are queued, so a
  // client may think that the transaction is still open, and DISCARD must not fail.
  bool exec_failed = false;
  // Those in which a WATCH failed. This many stand for all.
  static constexpr size_t kFailedSlotsMax = 64;
  std::vector<Slot> failed_slots;
  // It would fail again, so EXEC gets an error: nil would have the client start over for ever.
  bool watch_refused = false;
  // The library would take its transaction to wherever a MOVED points.
  bool watch_follows_moved = false;

  // Of the keys watched and queued.
  std::optional<Slot> slot;
  bool cross_slot = false;
  bool writes = false;

  // Requests in RESP. One with an empty name carries a reply that is known already.
  std::string queued;
  size_t queued_count = 0;
  // Each key, then its stamp.
  std::vector<std::string> watched;
  // Of all that has been queued or watched.
  size_t bytes = 0;

  // Returns false, and counts nothing, if the transaction would become too large.
  bool Grow(size_t more);
  size_t MemoryBytes() const {
    return bytes + (queued.capacity() - queued.size()) +
           (watched.capacity() - watched.size()) * sizeof(std::string);
  }
  void AddSlot(Slot added) { cross_slot |= slot.emplace(slot.value_or(added)) != added; }
  bool WatchFailedIn(Slot of) const {
    return failed_slots.size() == kFailedSlotsMax || std::ranges::count(failed_slots, of) > 0;
  }
  void NoteFailedWatch(Slot of) {
    if (!WatchFailedIn(of)) failed_slots.push_back(of);
  }
  void NoteRefusedWatch(Slot of) {
    NoteFailedWatch(of);
    watch_refused = true;
  }
  // Whether EXEC must behave as if a key had changed. No watch can guard a transaction of another
  // slot, so such a one comes from the connection's next user, as in a pool.
  bool LacksAWatch() const {
    return !failed_slots.empty() && (!slot || WatchFailedIn(*slot) || !watched.empty());
  }
  // Unlike an assignment, this leaves no buffer behind.
  MultiState End() { return std::exchange(*this, {}); }
};

}  // namespace gimbal
