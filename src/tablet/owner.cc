#include "tablet/owner.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// Enough to keep a 1 GB/s link with a 2 ms round trip full, and little enough that a handover,
// which carries it all, stays short. One more entry of any size is let in.
constexpr size_t kPendingBytesMax = 2 * 1024 * 1024;

// Only a broken connection loses messages, so reminders can be slow.
constexpr Duration kReminderInterval = 40ms;

}  // namespace

Owner::Owner(Context& context, SlotTable& slots, Install install, Nodes earlier,
             Instant sealing_began)
    : Replica(context, slots, install),
      install_(std::move(install)),
      earlier_(std::move(earlier)),
      sealing_began_(sealing_began) {
  const Instant now = context.clock.Now();
  for (const NodeId member : members()) {
    if (!Includes(earlier_, member)) earlier_.push_back(member);
    if (member == context.self) continue;
    followers_.push_back({.node = member, .sent = last(), .waiting_since = now});
    context.outbox.Send(member, *install_);
  }
}

bool Owner::CanOrder() const {
  return log().bytes() < kPendingBytesMax && SequenceOf(last()) < kSequenceMax;
}

bool Owner::HasRoomFor(size_t bytes) const {
  // Pending entries are in nobody's pool yet.
  const size_t needed = bytes + log().bytes();
  return needed <= context_.pool.Room() &&
         std::ranges::all_of(followers_, [&](const Follower& f) { return needed <= f.room; });
}

Owner::Follower* Owner::Find(NodeId node) {
  const auto found = std::ranges::find(followers_, node, &Follower::node);
  return found == followers_.end() ? nullptr : &*found;
}

void Owner::OnRoom(NodeId from, uint64_t room) {
  if (Follower* follower = Find(from)) follower->room = room;
}

void Owner::OnAck(NodeId from, const Ack& ack) {
  Follower* follower = Find(from);
  if (follower == nullptr || ack.through > last() || EpochOf(ack.through) != ref().epoch) return;
  const Instant now = context_.clock.Now();
  follower->room = ack.room;
  if (ack.through > follower->acked) {
    follower->acked = ack.through;
    follower->sent = std::max(follower->sent, ack.through);
    follower->waiting_since = now;
  }
  if (ack.wants_commit) {
    follower->wants_commit = true;
    follower->commit_sent = {};
  }
  // Every Append behind a lost one reports the same gap; resend once for them all.
  if (ack.gap && now - kReminderInterval >= follower->rewound_at) {
    Mark("owner.resent_entries");
    follower->sent = follower->acked;
    follower->rewound_at = now;
  }
  Commit();
}

void Owner::Commit() {
  Version everywhere = last();
  for (const Follower& follower : followers_) {
    everywhere = std::min(everywhere, follower.acked);
    if (Planted("owner.commits_on_one_ack") && HasStarted()) break;
  }
  if (everywhere <= commit()) return;
  const bool starting = !HasStarted();
  if (starting && !promises().InheritedHaveRunOut(context_.clock.Now())) {
    Mark("owner.waited_for_old_promises");
    return;
  }
  const bool was_full = !CanOrder();
  CommitThrough(everywhere);
  if (starting) AnnounceStart();
  if (was_full) context_.events.OnChanged(ref().slots);
}

void Owner::AnnounceStart() {
  Mark("owner.started");
  handover_time_ = context_.clock.Now() - sealing_began_;
  for (const LogTail& tail : install_->tails) {
    if (tail.installed == Epoch{}) continue;  // No log, so nothing is known.
    Outcome outcome{.tablet = {tail.slots, ref().epoch}, .commit = tail.commit};
    for (const Entry& entry : tail.pending) outcome.inherited.push_back(entry.version);
    for (const NodeId node : earlier_) context_.outbox.Send(node, outcome);
  }
  install_.reset();
  context_.events.OnNews();
}

void Owner::Flush() {
  for (Follower& follower : followers_) {
    const bool commit_due = follower.wants_commit && follower.commit_sent < commit();
    if (follower.sent < last() || commit_due) SendEntries(follower);
  }
}

void Owner::SendEntries(Follower& follower) {
  if (follower.sent == follower.acked) follower.waiting_since = context_.clock.Now();
  Message message;
  auto& append = message.emplace<Append>();
  append.tablet = ref();
  append.commit = commit();
  append.previous = follower.sent;
  const auto unsent =
      std::min(SequenceOf(last()) - SequenceOf(follower.sent), log().entries().size());
  for (auto entry = log().entries().end() - static_cast<ptrdiff_t>(unsent);
       entry != log().entries().end(); ++entry) {
    append.entries.push_back({entry->slot, entry->version, entry->records});
  }
  context_.outbox.Send(follower.node, message);
  follower.sent = last();
  follower.commit_sent = commit();
  if (commit() >= follower.acked) follower.wants_commit = false;
}

void Owner::Tick(Instant now) {
  for (Follower& follower : followers_) {
    if (follower.acked == last() || now - follower.waiting_since < kReminderInterval) continue;
    follower.waiting_since = now;
    if (follower.acked == Version{}) {
      context_.outbox.Send(follower.node, *install_);
    } else {
      // Only what is new, so that a slow link is not sent everything twice. The answer tells of any
      // gap.
      SendEntries(follower);
    }
  }
  if (!HasStarted()) Commit();
}

}  // namespace gimbal
