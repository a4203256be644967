#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string>
#include <string_view>

#include "base/slot.h"
#include "base/time.h"

namespace gimbal {

// The latest requests that had to wait long: for a commit, for a key, or through a handover.
// Commands themselves take microseconds, and timing each would slow them all.
// Any thread may use it.
class SlowLog {
 public:
  // Both as in Redis by default.
  static constexpr Duration kThreshold = 10ms;
  static constexpr size_t kEntriesMax = 128;

  struct Client {
    std::string address;
    std::string name;
  };

  // The start of a key. Every write keeps one while it commits, so it must not allocate.
  class KeyExcerpt {
   public:
    void Assign(std::string_view key) {
      size_ = static_cast<uint32_t>(key.size());
      key.copy(bytes_.data(), bytes_.size());
    }
    // As Redis shortens an argument. Empty if there is no key.
    std::string ToString() const;

   private:
    std::array<char, 60> bytes_;
    uint32_t size_ = 0;
  };

  struct Entry {
    WallMs answered_at = 0;
    Duration waited{};
    // Of a row of the table. A write's arguments are not kept while it commits.
    std::string_view command;
    KeyExcerpt key;
    Slot slot = 0;
    Client client;
    uint64_t id = 0;
  };

  void Add(Entry entry) {
    const std::lock_guard lock(mutex_);
    entry.id = added_++;
    if (entries_.size() == kEntriesMax) entries_.pop_back();
    entries_.push_front(std::move(entry));
  }

  void Reset() {
    const std::lock_guard lock(mutex_);
    entries_.clear();
  }
  // Newest first.
  std::deque<Entry> entries() const {
    const std::lock_guard lock(mutex_);
    return entries_;
  }

 private:
  mutable std::mutex mutex_;
  std::deque<Entry> entries_;
  uint64_t added_ = 0;
};

}  // namespace gimbal
