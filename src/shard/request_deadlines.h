#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "wire/timing.h"

namespace gimbal {

// The deadline rule of one connection: a request may wait until kHoldMax after it may have arrived.
//
// A connection is blocked while it has input that must wait for its earlier requests. Whatever is
// read just afterwards may have been waiting for as long, unseen, and that lag counts against it.
// Without this, each batch of a deep pipeline would be held afresh, and the last answered many
// seconds late. Short blocks add no lag, or a pipeline that is making progress would be refused.
//
// Input also waits in its socket while the shard is busy with others. That shortens its hold too,
// but refuses nothing by itself: a server that has been paused runs all that it finds waiting.
class RequestDeadlines {
 public:
  // For a commit or a priority pull.
  static constexpr Duration kOrdinaryWaitMax = 100ms;

  // For input that is offered for the first time, and reached this machine at `arrived`. While the
  // connection's earlier input was being read, it was waiting for that and not for the shard.
  void NoteInput(Instant arrived, Instant now) {
    unread_for_ = now - std::clamp(arrived, std::min(offered_at_, now), now);
  }
  void NoteOffered(Instant now) {
    offered_at_ = now;
    unread_for_ = std::max(unread_for_, put_off_ - LagAt(now));
  }
  // The input that is offered next was left unread on purpose, for this long in all.
  void NotePutOff(Duration time) { put_off_ = time; }

  // Its input has used so much of its time behind earlier requests that it must not be put off too.
  bool IsOverdue(const Clock& clock) const {
    return lag_ >= kOverdueLag && clock.Now() < lag_ends_at_;
  }

  // This reads the clock only when the state changes.
  void SetBlocked(bool blocked, const Clock& clock) {
    if (std::exchange(blocked_, blocked) == blocked) return;
    const Instant now = clock.Now();
    if (blocked) {
      lag_ = LagAt(now);
      blocked_at_ = now;
      if (now >= short_blocks_end_at_) short_blocks_ = {};
    } else if (timed_out_ || now - blocked_at_ >= ShortestLongBlock()) {
      lag_ += now - blocked_at_ + std::exchange(unread_for_, {});
      // Input that short blocks had already kept so long has no time for one more ordinary wait.
      if (std::exchange(timed_out_, false) && std::exchange(short_blocks_, {}) >= kShortBlocksMax) {
        lag_ += kOrdinaryWaitMax;
      }
      short_blocks_end_at_ += now - blocked_at_;
      lag_ends_at_ = now + kBacklogTime;
    } else {
      lag_ends_at_ += now - blocked_at_;
      short_blocks_ += now - blocked_at_;
      short_blocks_end_at_ = now + kBacklogTime;
    }
  }

  // A block that ends in a time-out was no progress, however short it was.
  void NoteTimeOut() { timed_out_ = blocked_; }

  // For a request that is read now. It is always left the time for an ordinary wait.
  // The time for which its shard has been cut off counts too, since the request may have spent that
  // on the same bad link, being lost and sent again.
  Instant ForNewRequest(Instant now, Duration cut_off_for) const {
    const Duration waited = std::max(LagAt(now) + unread_for_, cut_off_for);
    return now + std::max(kHoldMax - waited, kOrdinaryWaitMax);
  }

  // That extra time has been used up too, so new requests must be refused at once. Every request
  // asks, so this reads the clock only after a long block.
  bool HavePassed(const Clock& clock) {
    if (lag_ != Duration{} && !blocked_) lag_ = LagAt(clock.Now());
    return lag_ >= kHoldMax + kOrdinaryWaitMax;
  }

 private:
  static constexpr Duration kOverdueLag = kHoldMax / 3;
  // To read what piled up during a block.
  static constexpr Duration kBacklogTime = 200ms;
  // With a hold and an ordinary wait on top, this comes close to 2 s.
  static constexpr Duration kShortBlocksMax = 300ms;

  // On a link that loses packets, block after block ends just short of an ordinary wait.
  Duration ShortestLongBlock() const {
    return lag_ >= kOverdueLag ? kOrdinaryWaitMax / 2 : kOrdinaryWaitMax;
  }

  Duration LagAt(Instant now) const { return now < lag_ends_at_ ? lag_ : Duration{}; }

  Duration lag_{};
  Duration unread_for_{};
  Duration put_off_{};
  // The sum of those that have followed one another.
  Duration short_blocks_{};
  Instant short_blocks_end_at_;
  Instant offered_at_;
  Instant lag_ends_at_;
  Instant blocked_at_;
  bool blocked_ = false;
  bool timed_out_ = false;
};

}  // namespace gimbal
