#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <utility>

#include "disk/log_format.h"
#include "store/store.h"

namespace gimbal {

// A load replays the stream in order, so it needs the most memory that the shard needed at any
// point of the stream. A server's shards load side by side, and so their peaks add up, even those
// that never met. This knows one shard's peak, and shares it with the others through the pool.
class History {
 public:
  History(MemoryPool& pool, const Store& store) : pool_(pool), store_(store) {}
  History(const History&) = delete;
  History& operator=(const History&) = delete;
  ~History() { pool_.AddHistoryBytes(-published_); }

  // A replay may need this much when it has come as far as `at`.
  void Note(size_t bytes, StreamPosition at) {
    while (!peaks_.empty() && peaks_.back().bytes <= bytes) peaks_.pop_back();
    if (!peaks_.empty() && bytes >= peaks_.back().bytes - peaks_.back().bytes / kStepShare) {
      peaks_.back().until = at;
    } else {
      peaks_.push_back({bytes, at});
    }
  }

  void ForgetThrough(StreamPosition position) {
    while (!peaks_.empty() && peaks_.front().until <= position) peaks_.pop_front();
  }

  size_t PeakBytes() const { return peaks_.empty() ? 0 : peaks_.front().bytes; }

  void Publish() {
    const size_t excess = Excess();
    if (excess != published_) pool_.AddHistoryBytes(excess - std::exchange(published_, excess));
  }

  // The server's files might not load within its budget, and this shard has a part in that.
  bool IsTooLarge() const {
    const size_t excess = Excess();
    return excess > kNegligibleBytes + store_.NeededBytes() / kNegligibleShare &&
           pool_.Committed() + (pool_.HistoryBytes() - published_) + excess > pool_.Budget();
  }

 private:
  struct Peak {
    size_t bytes;
    StreamPosition until;
  };

  // Each peak is lower than the one before by this share, which keeps them to a few thousand.
  static constexpr size_t kStepShare = 256;
  // For all the shards together, this is well within what a load may pass the budget by.
  static constexpr size_t kNegligibleShare = 64;
  static constexpr size_t kNegligibleBytes = 64 * kKiB;

  size_t Excess() const { return PeakBytes() - std::min(PeakBytes(), store_.NeededBytes()); }

  MemoryPool& pool_;
  const Store& store_;
  std::deque<Peak> peaks_;
  size_t published_ = 0;
};

}  // namespace gimbal
