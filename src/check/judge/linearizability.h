#pragma once

#include <span>

#include "check/judge/key_model.h"

namespace gimbal::check {

struct SearchResult {
  enum class Status : uint8_t { kLinearizable, kViolated, kUndecided };

  Status status;
  Operation stuck_at;  // The latest operation that no order explains.
};

// Looks for an order of one key's operations that respects real time, the order in which each
// connection sent them, and the model. A refused operation takes no part; one whose outcome is
// unknown takes effect once, at any time after it was sent, or never. The search is exact, and
// gives up rather than guess: see journal/history-checker.md.
SearchResult FindOrder(std::span<const Operation> history, const KeyModel& model);

}  // namespace gimbal::check
