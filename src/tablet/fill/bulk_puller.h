#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>

#include "tablet/fill/donor_choice.h"
#include "tablet/fill/fill.h"

namespace gimbal {

// Completes a shard's copies, with a few pulls in flight, spread over slots and donors.
class BulkPuller {
 public:
  BulkPuller(Context& context, SlotTable& slots, Fills& fills, size_t chunk_bytes)
      : context_(context),
        slots_(slots),
        fills_(fills),
        donors_(context),
        chunk_bytes_(chunk_bytes) {}

  void OnChunk(NodeId from, const SlotChunk& chunk);

  // Starts the pulls that may start now.
  void Advance();
  void Tick(Instant now);
  Instant NextDeadline() const { return wake_at_; }

 private:
  struct Pull {
    TabletRef tablet;
    NodeId donor;
    // Those not yet finished; the donor is at the first.
    std::deque<SlotTask> tasks;
    uint32_t chunks = 0;
    uint32_t chunks_received = 0;
    Instant heard_at;
  };
  using Pulls = std::map<uint64_t, Pull>;

  Fill* NextFill(Instant now);
  void StartPull(Fill& fill, const Tablet& lineage, Instant now);
  void GiveUp(Fill& fill, const Tablet& lineage, SlotTask task);
  bool Merge(Fill& fill, Pull& pull, const SlotPart& part);
  // Puts back the tasks that it did not finish.
  Pulls::iterator End(Pulls::iterator pull, bool answered);

  Context& context_;
  SlotTable& slots_;
  Fills& fills_;
  DonorChoice donors_;
  size_t chunk_bytes_;

  Pulls pulls_;
  uint64_t pulls_started_ = 0;
  // Grows while slots turn out small, so that each chunk is full.
  size_t slots_per_pull_ = 4;
  Duration patience_ = kPatienceMin;
  Instant wake_at_ = Instant::max();
  Instant stuck_retried_at_;

  static constexpr Duration kPatienceMin = 300ms;
};

}  // namespace gimbal
