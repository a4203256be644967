#include "tablet/log/backup.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/marks.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// A handover carries all that is not known to be committed, so with more than this the commit point
// is worth a message of its own.
constexpr size_t kPendingBytesInDoubtMax = 32 * 1024;

}  // namespace

void Backup::OnAppend(const Append& append) {
  if (append.previous > last()) gap_ = true;
  for (const EntryView& entry : append.entries) PrefetchForAdd(entry.slot);
  for (const EntryView& entry : append.entries) {
    if (entry.version != Next(last()) || !ref().slots.Contains(entry.slot)) continue;
    Add({entry.slot, entry.version, std::string(entry.records)});
    guarded_after_ = append.guarded_after;
  }
  // Only news of a commit, with nothing left to acknowledge, goes unanswered.
  if (!append.entries.empty() || append.commit < append.previous || append.wants_ack) {
    ack_can_wait_ = append.can_wait && (ack_can_wait_ || !ack_due_);
    ack_due_ = true;
  }
  LearnEverywhere(append.commit);
  // The claim no longer covers the entries in a gap, which are still on their way.
  if (append.previous <= last() || Planted("backup.takes_a_claim_past_a_gap"))
    Reserve(append.claim);
}

void Backup::LearnEverywhere(Version version) {
  if (version <= last()) learnt_ = std::max(learnt_, version);
}

bool Backup::Consider(NodeId from, const CommitQuery& query) {
  const Version both_have = std::min(last(), query.last);
  if (from == members().front() || both_have <= Everywhere()) return true;
  // The owner may have committed those entries, or may still be reading past them.
  if (!IsGuarded(Next(Everywhere())) && !Planted("backups.agree_on_unguarded_entries"))
    return false;
  Mark("backups.agreed_without_the_owner");
  agreed_ = both_have;
  if (Planted("backup.applies_what_it_alone_knows")) LearnEverywhere(agreed_);
  return true;
}

void Backup::Hurry() {
  if (std::exchange(asked_at_last_, last()) == last()) return;
  AskForCommit();
}

void Backup::Flush() {
  CommitThrough(learnt_);
  Reserve(granted());
  if (log().bytes() > kPendingBytesInDoubtMax) Hurry();
  if (!std::exchange(ack_due_, false)) return;
  const bool can_wait = std::exchange(ack_can_wait_, false) && !wants_commit_ && !gap_;
  context_.outbox.Send(members().front(), Ack{.tablet = ref(),
                                              .through = last(),
                                              .room = context_.OwnRoom(),
                                              .granted = granted(),
                                              .wants_commit = std::exchange(wants_commit_, false),
                                              .gap = std::exchange(gap_, false),
                                              .can_wait = can_wait,
                                              .has_readers = has_readers(),
                                              .lacks_through = LacksThrough()});
}

void Backup::Tick(Instant now) {
  if (commit() >= logged_) {
    commits_known_at_ = std::exchange(logged_at_, context_.clock.WallNow());
    logged_ = log().empty() ? commit() : last();
  }
  if (std::exchange(lacked_through_, LacksThrough()) != LacksThrough()) ack_due_ = true;
  // If no later entry has come to carry the commit point, it asks, but no more often than it pings.
  // At a filling shard's quick ticks that would double the packets that a write costs.
  if (now < looked_at_ + kPingInterval && ![] { static const bool on = getenv("XASK"); return on; }()) return;
  looked_at_ = now;
  if (std::exchange(last_at_look_, last()) == last() && !log().empty()) AskForCommit();
}

}  // namespace gimbal
