#pragma once

#include <fmt/format.h>

#include <deque>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/slot.h"
#include "base/time.h"
#include "coordinator/admin.h"

namespace gimbal::coordination {

// The latest decisions, each with its reason.
class EventLog {
 public:
  explicit EventLog(const Clock& clock) : clock_(clock) {}

  template <typename... Args>
  void Add(std::string_view kind, fmt::format_string<Args...> format, Args&&... args) {
    if (events_.size() == kEventsMax) events_.pop_front();
    events_.push_back({++sequence_, clock_.WallNow(), std::string(kind),
                       fmt::format(format, std::forward<Args>(args)...)});
  }

  std::vector<Event> After(uint64_t sequence) const {
    const uint64_t newer = sequence < sequence_ ? sequence_ - sequence : 0;
    return {events_.end() - std::min<ptrdiff_t>(newer, std::ssize(events_)), events_.end()};
  }

 private:
  // Room for the repairs after a large server's crash, and what led up to it.
  static constexpr size_t kEventsMax = 1024;

  const Clock& clock_;
  std::deque<Event> events_;
  uint64_t sequence_ = 0;
};

inline std::string Describe(SlotRange slots) {
  return fmt::format("slots {}-{}", slots.first, slots.last);
}

}  // namespace gimbal::coordination
