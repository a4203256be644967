#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "store/memory/memory_pool.h"

namespace gimbal {

// Room in a pool that is set aside for one stream of writes, until they are stored.
class Reservation {
 public:
  explicit Reservation(MemoryPool& pool) : pool_(pool) { ++pool_.reservations_; }
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() {
    Resize(0, 0);
    --pool_.reservations_;
  }

  // Resizes the reservation to `least` bytes even if there is no room, and to as much of `wanted`
  // as fits. Returns the new size.
  size_t Resize(size_t least, size_t wanted) {
    if (wanted == bytes_) return bytes_;
    size_t total = pool_.reserved_.load();
    size_t bytes = 0;
    do {
      const size_t room = pool_.Room();
      const size_t left = room - std::min(room, total - bytes_);
      bytes = std::clamp(std::max(left, bytes_), least, wanted);
    } while (!pool_.reserved_.compare_exchange_weak(total, total - bytes_ + bytes));
    return bytes_ = bytes;
  }

 private:
  MemoryPool& pool_;
  size_t bytes_ = 0;
};

// The memory that one incoming copy still needs. Until the reservation is granted, its bytes count
// in the pool's Awaited(). From then on they count in Incoming(), and writes cannot take them.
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
  // Shrinks the reservation by bytes that have arrived, and now count in the pool's Used().
  void Consume(size_t bytes) { Resize(bytes_ - std::min(bytes_, bytes)); }

  // Grants the reservation if it fits within `limit` beside the other granted ones, or if all the
  // awaited ones fit within `limit_for_all`. Both limits are shares of the budget.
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

 private:
  MemoryPool& pool_;
  size_t bytes_ = 0;
  bool granted_ = false;
};

}  // namespace gimbal
