#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <string>

#include "tablet/context.h"
#include "tablet/fill/flow_controller.h"
#include "tablet/slots/slot_table.h"
#include "wire/pull_messages.h"

namespace gimbal {

// Answers pulls from whatever copies the shard has, as a member or as a former one. It shows only
// committed records, and only from a copy that reaches the filler's `since`.
class Donor {
 public:
  Donor(Context& context, SlotTable& slots, FlowController& flow, size_t chunk_bytes)
      : context_(context), slots_(slots), flow_(flow), chunk_bytes_(chunk_bytes) {}

  // Answered at once: requests are waiting.
  void OnKeyPull(NodeId from, const KeyPull& pull);

  // Answered in the background, a chunk each Work(), as the flow controller allows.
  void OnSlotPull(NodeId from, const SlotPull& pull);
  bool HasWork() const { return !sweeps_.empty() && context_.clock.Now() >= ready_at_; }
  void Work();
  Instant NextDeadline() const { return sweeps_.empty() ? Instant::max() : ready_at_; }

 private:
  struct Sweep {
    NodeId filler;
    SlotPull pull;
    size_t next_ask = 0;
    uint32_t chunks_sent = 0;
  };

  bool MaySend(const Sweep& sweep);
  // The copy that takes a filler furthest back from `since`, if any does.
  Copy* BestCopy(Slot slot, Version since, Epoch first_epoch);
  bool Reaches(SlotState& state, Copy& copy, Version since);
  // These add what a refusal says of the donor's copies to `spans`.
  SlotPart Refuse(const SlotAsk& ask, std::vector<CopySpan>& spans) const;
  SlotPart NextPart(SlotAsk& ask, Epoch first_epoch, size_t bytes, GatherList& records,
                    std::vector<CopySpan>& spans);

  Context& context_;
  SlotTable& slots_;
  FlowController& flow_;
  size_t chunk_bytes_;
  std::deque<Sweep> sweeps_;
  Instant ready_at_ = Instant::min();
  std::string scratch_;
};

}  // namespace gimbal
