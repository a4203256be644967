#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace gimbal {

// A move is not done until its former members have freed their copies, and given the pages back to
// the kernel. But the pager does that only on an idle core, and a move must end on a server that
// has none: so the pages are waited for only while they keep going.
class FreeingSpell {
 public:
  // The cleaner also returns memory, so `returning_bytes` alone does not begin a spell.
  void Note(bool copies_are_left, size_t returning_bytes, Instant now) {
    if (copies_are_left) {
      goes_on_ = true;
      least_returning_bytes_ = SIZE_MAX;
      return;
    }
    if (returning_bytes < least_returning_bytes_) {
      least_returning_bytes_ = returning_bytes;
      fell_at_ = now;
    }
    goes_on_ = goes_on_ && returning_bytes > 0 && now - fell_at_ < kPatience;
  }

  bool goes_on() const { return goes_on_; }

 private:
  static constexpr Duration kPatience = 500ms;

  bool goes_on_ = false;
  size_t least_returning_bytes_ = SIZE_MAX;
  Instant fell_at_;
};

}  // namespace gimbal
