#pragma once

#include <algorithm>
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

  // Becomes `least` bytes whatever the room, and as much of `wanted` as fits. Returns its new size.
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

}  // namespace gimbal
