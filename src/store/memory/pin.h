#pragma once

#include <atomic>
#include <cstdint>

namespace gimbal {

// Lets another thread read some slots' records. Until it is released, those records are not freed,
// moved or changed in any bit. The pins of one arena must be released in the order in which they
// were made, and the arena must outlive them.
class Pin {
 public:
  // For any thread.
  void Release() const { released_->store(number_, std::memory_order_release); }

 private:
  friend class Account;
  friend class Arena;

  Pin(std::atomic<uint64_t>& released, uint64_t number) : released_(&released), number_(number) {}

  std::atomic<uint64_t>* released_;
  uint64_t number_;
};

}  // namespace gimbal
