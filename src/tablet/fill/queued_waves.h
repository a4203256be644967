#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "tablet/context.h"

namespace gimbal {

// Keeps writes out of the memory that a shard is to get in the later waves of moves. A tablet's
// part lasts from the map that queues it until its fill has a reservation of its own.
class QueuedWaves {
 public:
  explicit QueuedWaves(Context& context) : context_(context) {}
  QueuedWaves(const QueuedWaves&) = delete;
  QueuedWaves& operator=(const QueuedWaves&) = delete;
  ~QueuedWaves() { context_.pool.AddQueued(-published_); }

  void OnMapChanged(std::span<const Tablet> changed);
  // Whether it keeps room for any of these slots.
  bool Covers(SlotRange slots) const;
  void Release(SlotRange slots);
  // It keeps none while the waves could not fit anyway, as when a repair has taken their room.
  void Publish();

 private:
  struct Wave {
    Slot last = 0;
    uint64_t bytes = 0;
  };

  Context& context_;
  // By first slot.
  std::map<Slot, Wave> waves_;
  size_t bytes_ = 0;
  size_t published_ = 0;
};

}  // namespace gimbal
