#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace gimbal {

// Follows one connection's input, to tell whether it is a deep pipeline and how long it has waited.
// A burst is all that is read until the socket is found empty.
class Bursts {
 public:
  // Before input that was left over is run. `waited` is its time in the InputQueue.
  void NoteWait(Duration waited, Instant now) {
    put_off_ = std::max(std::min(put_off_ + waited, now - since_), waited);
  }

  void BeginRead(Duration waited, Instant now) {
    if (has_more_) {
      NoteWait(waited, now);
      if (!IsDeep()) allowance_ = 1 + put_off_ / kAllowanceTime;
      return;
    }
    last_was_deep_ = IsDeepSoFar();
    requests_ = bytes_ = 0;
    put_off_ = waited;
    allowance_ = 1 + waited / kAllowanceTime;
  }
  // The last of the bytes reached this machine at `arrived`.
  void EndRead(size_t bytes, bool has_more, Instant arrived, Instant now) {
    if (!has_more_) {
      since_ = std::min(arrived, now - put_off_);
    } else if ((bytes_ + bytes) / kSentTogetherBytes != bytes_ / kSentTogetherBytes) {
      since_ = arrived;
    }
    bytes_ += bytes;
    has_more_ = has_more;
  }
  void NoteRequests(uint64_t count, uint64_t writes, bool multiplexed) {
    requests_ += count + writes * (kRequestsInAWrite - 1);
    multiplexed_ = multiplexed;
  }

  // The end of a pipeline may arrive by itself, so one shallow burst does not undo a deep one.
  bool IsDeep() const { return last_was_deep_ || IsDeepSoFar(); }
  // During a read of that many bytes.
  bool TurnsDeep(size_t bytes) const { return !IsDeep() && IsDeepSoFar(bytes); }
  // The last read filled its buffer.
  bool has_more() const { return has_more_; }
  // When the oldest request that is left of this burst may have been sent.
  Instant since() const { return since_; }
  // How much of the time since then it has spent in the InputQueue.
  Duration put_off() const { return put_off_; }

 private:
  // More than an auction's keys, even if one server has them all.
  static constexpr uint64_t kDeepRequests = 64;
  // Three servers run it. So a pipeline of 1,000 writes is still deep when 60 servers divide it.
  static constexpr uint64_t kRequestsInAWrite = 5;
  static constexpr uint64_t kDeepBytes = uint64_t{16} * 1024;
  // A multiplexed connection carries the short requests of many callers.
  static constexpr uint64_t kMultiplexedFactor = 8;
  // Requests that piled up while they were left unread are no pipeline, up to a burst in this time.
  static constexpr Duration kAllowanceTime = 20ms;
  // So much may have waited at the client for room in the socket, and be older than its stamps say.
  static constexpr uint64_t kSentTogetherBytes = uint64_t{256} * 1024;

  bool IsDeepSoFar(size_t more_bytes = 0) const {
    const uint64_t factor = allowance_ * (multiplexed_ ? kMultiplexedFactor : 1);
    return requests_ >= kDeepRequests * factor || bytes_ + more_bytes >= kDeepBytes * factor;
  }

  uint64_t requests_ = 0;
  uint64_t bytes_ = 0;
  uint64_t allowance_ = 1;
  Instant since_;
  Duration put_off_{};
  bool has_more_ = false;
  bool last_was_deep_ = false;
  bool multiplexed_ = false;
};

}  // namespace gimbal
