#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "base/slot.h"
#include "base/time.h"

namespace gimbal {

// The latest requests that had to wait long: for a commit, for a key, or through a handover.
// Commands themselves take microseconds, and timing each would slow them all.
class SlowLog {
 public:
  // Both as in Redis by default.
  static constexpr Duration kThreshold = 10ms;
  static constexpr size_t kEntriesMax = 128;

  struct Entry {
    WallMs answered_at = 0;
    Duration waited{};
    // Of a row of the table. A write's arguments are not kept while it commits.
    std::string_view command;
    Slot slot = 0;
    std::string client_name;
    uint64_t id = 0;
  };

  void Add(Entry entry) {
    entry.id = added_++;
    if (entries_.size() == kEntriesMax) entries_.pop_back();
    entries_.push_front(std::move(entry));
  }

  void Reset() { entries_.clear(); }
  // Newest first.
  const std::deque<Entry>& entries() const { return entries_; }

 private:
  std::deque<Entry> entries_;
  uint64_t added_ = 0;
};

}  // namespace gimbal
