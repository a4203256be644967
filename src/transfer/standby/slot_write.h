#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "gimbal/changes.h"

namespace gimbal::transfer {

// What takes a standby's slot from one state of its source to a later one.
struct SlotWrite {
  // It replaces every key.
  bool is_whole = false;
  uint64_t version = 0;
  // Runs of steps, as in command/standby/steps.h. There is at least one, and each is a request.
  std::vector<std::string> pieces;
  // As a courier counts it.
  size_t cost = 0;

  // Not for a gap.
  static SlotWrite Of(const client::ChangeBatch& batch);

  // Makes one write of the two, if that is still one request.
  bool Absorb(const SlotWrite& next);
};

}  // namespace gimbal::transfer
