#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <string>

#include "tablet/context.h"
#include "tablet/slots/slot_table.h"
#include "wire/pull_messages.h"

namespace gimbal {

inline bool HasItsLastCopy(const ClusterMap& map, const Tablet& tablet) {
  return map.IsRestoring(tablet) && map.CountCompleteCopies(tablet) < 2;
}

// Answers pulls from whatever copies the shard has, as a member or as a former one. It shows only
// committed records, and only from a copy that reaches the filler's `since`.
class Donor {
 public:
  Donor(Context& context, SlotTable& slots) : context_(context), slots_(slots) {}

  // Answered at once: requests are waiting.
  void OnKeyPull(NodeId from, const KeyPull& pull);

  // Answered in the background, a chunk each Work().
  void OnSlotPull(NodeId from, const SlotPull& pull);
  bool HasWork() const { return !sweeps_.empty(); }
  void Work();
  // The latest pull was for a tablet that has only one copy.
  bool IsPressed() const { return is_pressed_ && HasWork(); }

 private:
  struct Sweep {
    NodeId filler;
    SlotPull pull;
    size_t next_ask = 0;
    uint32_t chunks_sent = 0;
  };

  // The copy that takes a filler furthest back from `since`, if any does.
  Copy* BestCopy(Slot slot, Version since);
  bool Reaches(SlotState& state, Copy& copy, Version since);
  bool GoesAsSegments(const SlotAsk& ask);
  size_t NextChunkBytes(const Sweep& sweep, bool as_segments) const;
  SlotPart NextPart(SlotAsk& ask, size_t bytes, GatherList& records);

  Context& context_;
  SlotTable& slots_;
  std::deque<Sweep> sweeps_;
  bool is_pressed_ = false;
  std::string scratch_;
};

}  // namespace gimbal
