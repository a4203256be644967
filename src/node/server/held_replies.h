#pragma once

#include <cstddef>
#include <optional>

#include "base/knob.h"
#include "base/time.h"
#include "scheduler/input_queue.h"

namespace gimbal {

// Says how long one connection's replies may wait for those that it expects, so as to share a
// packet.
class HeldReplies {
 public:
  // More than this is worth a packet.
  static constexpr size_t kBytesMax = size_t{16} * 1024;

  // For a connection that expects more replies in their order.
  bool Gathers(Duration put_off, Instant now) {
    const bool is_late_anyway = put_off > InputQueue::kShedAfter;
    if (!send_by_) send_by_ = now + (is_late_anyway ? InputQueue::kShedAfter : kGatheringTimeMax);
    return now < *send_by_;
  }

  // For a multiplexed one. A gateway's writes commit at different moments, and each would get a
  // packet of its own. A turn that comes a little early sends too, which spares a wake-up.
  std::optional<Instant> NextTick(Duration tick, Instant now) {
    if (Knob(3)) {
      if (!first_) first_ = now;
      if (has_prompt_reply_ || has_input_ || now >= *first_ + tick - tick / 6) return std::nullopt;
      return *first_ + tick;
    }
    if (has_prompt_reply_ || now >= sent_at_ + tick - tick / 3) return std::nullopt;
    return sent_at_ + tick;
  }

  // A request has been answered as soon as it was read.
  void NotePromptReply() { has_prompt_reply_ = true; }
  void NoteInput() { has_input_ = true; }
  std::optional<Instant> first_;
  bool has_input_ = false;
  void NoteFlush(bool had_replies, Instant now) {
    first_.reset(); has_input_ = false;
    if (had_replies) sent_at_ = now;
    has_prompt_reply_ = false;
    send_by_.reset();
  }

 private:
  static constexpr Duration kGatheringTimeMax = 2ms;

  std::optional<Instant> send_by_;
  Instant sent_at_;
  bool has_prompt_reply_ = false;
};

}  // namespace gimbal
