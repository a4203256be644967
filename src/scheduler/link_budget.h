#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace gimbal {

// How many bytes a shard's clients may cause on its machine's link. There is no limit until that
// link is found full. TCP alone would then keep the link's queue overflowing, and lose the pings
// and entries of peers along with the replies. See journal/a-budget-for-a-full-link.md.
//
// The link is full while two things hold. The pings to every peer queue, which one slow peer does
// not cause. And output backs up on many connections, which a longer route or a busy CPU does not.
// What is delivered meanwhile is the link's capacity, in either direction. The limit falls below
// that until the queue has gone, and then creeps up until it is met again or no longer matters.
//
// It does no I/O.
class LinkBudget {
 public:
  // Some connections, since the last look at them.
  struct Outputs {
    // Those that are repeating lost bytes, or hold some back although their reader has room.
    int strained = 0;
    // Those, and the ones that have delivered bytes.
    int active = 0;
    // Bytes that were written less those that were delivered.
    double backlog_growth = 0;
  };
  struct Look {
    Outputs clients;
    Outputs peers;
  };

  static constexpr Duration kLookInterval = 25ms;

  explicit LinkBudget(const Clock& clock) : clock_(clock) {}

  void NoteRequests(size_t bytes) { Spend(in_, bytes); }
  void NoteReplies(size_t bytes) { Spend(out_, bytes); }
  // These two are about bytes that have been noted too.
  void NoteRefusals(size_t read, size_t replied);
  void NoteAnswers(size_t count, size_t replied);
  // What to note at once for a request that must wait. Otherwise any number would be let in.
  size_t UsualReplyBytes() const { return static_cast<size_t>(usual_reply_bytes_); }
  // On average a shard gets as many entries from its peers as it sends them.
  void NoteEntries(size_t bytes) {
    Spend(in_, bytes);
    Spend(out_, bytes);
  }

  bool IsDue(Instant now) const { return now >= reviewed_at_ + kLookInterval; }
  // `queueing` is the least that the latest pings have met. The sockets are looked at only if that,
  // a surge or a limit calls for it.
  void Review(Duration queueing, absl::FunctionRef<Look()> look);

  bool IsLimited() const { return rate_ > 0; }
  // It is limited, and requests have lately been refused.
  bool IsRefusing(Instant now) const { return now < refuses_until_; }
  // And that has gone on for longer than a stall or a burst would explain.
  bool IsSwamped(Instant now) const { return IsRefusing(now) && swamped_; }
  // While it is limited: from when another read may be served, or refused, and how long it may be.
  Instant ServesAt() const { return std::max(in_.paid_at, out_.paid_at); }
  Instant RefusesAt() const { return std::max(in_.paid_at, refusals_.paid_at); }
  size_t ReadBytesMax() const;
  // To be served from one read. A refused or a large request may have brought many along.
  uint64_t RequestsMax() const;

 private:
  struct Account {
    // Since the last review.
    double bytes = 0;
    Instant paid_at;
  };

  void Spend(Account& account, size_t bytes) {
    account.bytes += static_cast<double>(bytes);
    if (IsLimited() && bytes > 0) Charge(account, static_cast<double>(bytes));
  }
  void Charge(Account& account, double bytes);
  void Cut(double carried, bool kept_up);
  void Raise(Duration queueing);
  void Lift();

  const Clock& clock_;
  Account in_;
  Account out_;
  Account refusals_;
  Instant reviewed_at_;
  Instant refuses_until_;
  // Since then refusals have had no pause.
  Instant refusing_since_;
  bool swamped_ = false;
  Instant unlimited_until_;
  // Delivered, over about the last second.
  double usual_rate_ = 0;
  // What has built up in the sockets since they have been looked at.
  double backlog_ = 0;
  int cuts_in_vain_ = 0;
  // In bytes a second. Both are 0 while there is no limit.
  double capacity_ = 0;
  double rate_ = 0;
  double usual_reply_bytes_ = 0;
};

}  // namespace gimbal
