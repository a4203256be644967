#pragma once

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
  // A WATCH failed. If all that did were for one slot, this is it.
  bool watch_failed = false;
  std::optional<Slot> failed_slot;
  // It would fail again, so EXEC gets an error: nil would have the client start over for ever.
  bool watch_refused = false;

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
  void NoteFailedWatch(Slot of) {
    failed_slot = !watch_failed || failed_slot == of ? std::optional(of) : std::nullopt;
    watch_failed = true;
  }
  void NoteRefusedWatch(Slot of) {
    NoteFailedWatch(of);
    watch_refused = true;
  }
  // Whether EXEC must behave as if a key had changed. No watch can guard a transaction of another
  // slot, so such a one comes from the connection's next user, as in a pool.
  bool LacksAWatch() const {
    return watch_failed && (!failed_slot || !slot || slot == failed_slot || !watched.empty());
  }
  // Unlike an assignment, this leaves no buffer behind.
  MultiState End() { return std::exchange(*this, {}); }
};

}  // namespace gimbal
