#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>

#include "base/once.h"
#include "base/time.h"

namespace gimbal::transfer {

// The memory that a tool's ONCE outcomes may take from a cluster's clients. They may all be in one
// slot, so together they get a small share of what the fullest server has free.
class OutcomeBudget {
 public:
  // A server that does not tell has a `limit` of 0, and sets no bound.
  void NoteMemory(uint32_t server, uint64_t used, uint64_t limit, Instant now) {
    // What it uses includes garbage, so it is taken to have a little room in any case.
    const uint64_t room = std::max(limit - std::min(limit, used), limit / 64);
    servers_[server] = {limit == 0 ? UINT64_MAX : room / kRoomShare, now};
    // One that has not been written to for so long may have left.
    std::erase_if(servers_,
                  [&](const auto& one) { return now - one.second.asked_at > once::kTakesRoomFor; });
    bytes_max_ = UINT64_MAX;
    for (const auto& [id, one] : servers_) bytes_max_ = std::min(bytes_max_, one.bytes_max);
  }

  void NoteOutcome(size_t reply_bytes, Instant now) {
    if (steps_.empty() || now - steps_.back().began_at >= kStep) steps_.push_back({now});
    steps_.back().bytes += kBytesPerOutcome + reply_bytes;
    bytes_ += kBytesPerOutcome + reply_bytes;
  }

  bool IsSpent(Instant now) {
    for (; !steps_.empty() && now - steps_.front().began_at > once::kTakesRoomFor;
         steps_.pop_front()) {
      bytes_ -= steps_.front().bytes;
    }
    return bytes_ >= bytes_max_;
  }

 private:
  static constexpr Duration kStep = 1s;
  static constexpr uint64_t kRoomShare = 4;
  // Its name, its header and its place in the index.
  static constexpr size_t kBytesPerOutcome = 64;

  struct Server {
    uint64_t bytes_max = 0;
    Instant asked_at;
  };
  struct Step {
    Instant began_at;
    uint64_t bytes = 0;
  };

  std::map<uint32_t, Server> servers_;
  std::deque<Step> steps_;
  uint64_t bytes_ = 0;
  uint64_t bytes_max_ = UINT64_MAX;
};

}  // namespace gimbal::transfer
