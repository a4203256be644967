#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <utility>

#include "store/memory/memory_pool.h"

namespace gimbal {

// The memory that one incoming copy still needs. Its bytes count in the pool's Awaited() until it
// is granted, and in Incoming() from then on, where writes cannot take them.
class CopyReservation {
 public:
  explicit CopyReservation(MemoryPool& pool) : pool_(pool) {}
  CopyReservation(const CopyReservation&) = delete;
  CopyReservation& operator=(const CopyReservation&) = delete;
  ~CopyReservation() { Resize(0); }

  size_t bytes() const { return bytes_; }
  bool granted() const { return granted_; }

  void Resize(size_t bytes) {
    (granted_ ? pool_.incoming_ : pool_.awaited_) += bytes - bytes_;
    bytes_ = bytes;
  }
  // That much has arrived, and is now in the pool's Used().
  void Consume(size_t bytes) { Resize(bytes_ - std::min(bytes_, bytes)); }

  // Grants it if it fits within `limit` beside the other granted ones, or if all that are awaited
  // fit within `limit_for_all`. Both are shares of the budget.
  void TryToGrant(double limit, double limit_for_all) {
    const auto budget = static_cast<double>(pool_.Budget());
    size_t incoming = pool_.incoming_.load();
    do {
      const size_t promised = pool_.Committed() + incoming;
      const bool fits = bytes_ == 0 || static_cast<double>(promised + bytes_) <= limit * budget ||
                        static_cast<double>(promised + pool_.Awaited()) <= limit_for_all * budget;
      if (!fits) return;
    } while (!pool_.incoming_.compare_exchange_weak(incoming, incoming + bytes_));
    pool_.awaited_ -= bytes_;
    granted_ = true;
  }
  // It is awaited again.
  void Withdraw() {
    if (!std::exchange(granted_, false)) return;
    pool_.awaited_ += bytes_;
    pool_.incoming_ -= bytes_;
  }

 private:
  MemoryPool& pool_;
  size_t bytes_ = 0;
  bool granted_ = false;
};

}  // namespace gimbal
