#include "tablet/log/owner.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "wire/abridged_log.h"

namespace gimbal {
namespace {

// Only a broken connection loses messages, so reminders can be slow.
constexpr Duration kReminderInterval = 40ms;

// So much is worth its packets, and must not wait while it fills the log.
constexpr size_t kUnhurriedBytesMax = 16 * 1024;

// All tablets together may overdraw by a 128th of the budget, and each by a few ONCE records.
size_t OverdraftMax(const MemoryPool& pool, SlotRange slots) {
  constexpr size_t kBudgetShare = 128;
  constexpr size_t kBytesMin = 512;
  return std::max(pool.Budget() / kBudgetShare * slots.Size() / kSlotCount, kBytesMin);
}

}  // namespace

Owner::Owner(Context& context, SlotTable& slots, Install install, Past past)
    : Replica(context, slots, install),
      admission_(install.members.size(), OverdraftMax(context.pool, install.tablet.slots)),
      install_(std::move(install)),
      past_(std::move(past)) {
  const Instant now = context.clock.Now();
  for (const NodeId member : members()) {
    if (!Includes(past_.members, member)) past_.members.push_back(member);
    if (member == context.self) continue;
    followers_.push_back({.node = member, .sent = last(), .hurried = last(), .waiting_since = now});
    SendInstall(member);
  }
}

void Owner::SendInstall(NodeId to) {
  Message install = *install_;
  Abridge(std::get<Install>(install).tails, past_.holdings[to]);
  context_.outbox.Send(to, install);
}

bool Owner::CanOrder() const {
  return !draining_ && log().bytes() < kPendingBytesMax && SequenceOf(last()) < kSequenceMax;
}

void Owner::WantEpoch(Epoch least) {
  if (least <= wanted_epoch_) return;
  wanted_epoch_ = least;
  context_.events.OnNews();
}

bool Owner::IsThirdMachineFull() {
  if (std::exchange(map_checked_, context_.map.version()) != context_.map.version()) {
    const Tablet* tablet = context_.map.FindTablet(ref().slots.first);
    // A later epoch may have found room, but this one's members are where they were.
    if (tablet != nullptr && (tablet->epoch == ref().epoch || tablet->third_machine_is_full)) {
      third_machine_is_full_ = tablet->third_machine_is_full;
    }
  }
  return third_machine_is_full_ && !Planted("write.lands_on_two_machines");
}

// The map makes up for an Ack that was lost, or has not come yet.
Version Owner::AnyLacksThrough() {
  admission_.OnLacksThrough(0, LacksThrough());
  const Version told = admission_.AnyLacksThrough();
  if (told == Version{}) return told;
  const Tablet* tablet = context_.map.FindTablet(ref().slots.first);
  const bool is_whole =
      tablet != nullptr && tablet->epoch == ref().epoch && tablet->filling.empty();
  return is_whole ? Version{} : told;
}

bool Owner::HasAnOverrunMember() {
  for (size_t number = 0; number < members().size(); ++number) {
    if (!admission_.IsOverrun(number)) continue;
    const Tablet* tablet = context_.map.FindTablet(ref().slots.first);
    if (tablet != nullptr && Includes(tablet->filling, members()[number])) return true;
  }
  return false;
}

Admission::Verdict Owner::Admit(Demand demand, absl::FunctionRef<size_t(Version)> replaced_after) {
  if (IsThirdMachineFull() && demand.bytes > 0 && !demand.deletes) {
    return Admission::Verdict::kNoRoom;
  }
  admission_.OnRoom(0, context_.OwnRoom());
  const bool only_deletes = demand.tombstone_bytes > 0;
  if (HasAnOverrunMember()) {
    // A reservation is no memory yet, so only the records that it has had by the log count.
    const Version lacks = AnyLacksThrough();
    const Version joined = lacks == Version{} ? StartOf(ref().epoch) : lacks;
    if (!only_deletes || replaced_after(joined) < demand.tombstone_bytes) {
      Mark("owner.spared_an_overrun_member");
      return only_deletes && !demand.expires ? admission_.AwaitOverrunMembers()
                                             : Admission::Verdict::kNoRoom;
    }
  }
  const size_t uncommitted = log().bytes() + unacked_bytes_;
  // What deletions free is not in their demand to begin with.
  if (!only_deletes && admission_.ExceedsAllowance(uncommitted + demand.bytes)) {
    demand.replaced = replaced_after(
        Planted("admission.credits_what_a_filler_lacks") ? Version{} : AnyLacksThrough());
  }
  return admission_.Admit(demand, uncommitted);
}

void Owner::OnGranted(size_t member, const RoomClaim& granted) {
  if (admission_.OnGranted(member, granted)) context_.events.OnChanged(ref().slots);
}

bool Owner::IsUpToDate(const Follower& follower) const {
  return follower.acked == last() && admission_.HasAnswered(NumberOf(follower));
}

bool Owner::MustHurry(const Follower& follower) const {
  return std::max(follower.acked, follower.hurried) < hurried_;
}

Owner::Follower* Owner::Find(NodeId node) {
  const auto found = std::ranges::find(followers_, node, &Follower::node);
  return found == followers_.end() ? nullptr : &*found;
}

void Owner::OnRoom(NodeId from, const Room& room) {
  if (Follower* follower = Find(from)) admission_.OnRoom(NumberOf(*follower), room);
}

void Owner::OnPong(NodeId from, Instant ping_sent_at) {
  if (Follower* follower = Find(from)) follower->answered_ping_at = ping_sent_at;
}

void Owner::OnAck(NodeId from, const Ack& ack) {
  Follower* follower = Find(from);
  if (ack.gap && ack.through == Version{}) past_.holdings.erase(from);
  if (follower == nullptr || ack.through > last() || EpochOf(ack.through) != ref().epoch) return;
  const Instant now = context_.clock.Now();
  admission_.OnRoom(NumberOf(*follower), ack.room);
  admission_.OnLacksThrough(NumberOf(*follower), ack.lacks_through);
  OnGranted(NumberOf(*follower), ack.granted);
  follower->has_readers = ack.has_readers;
  if (ack.through > follower->acked) {
    follower->acked = ack.through;
    follower->sent = std::max(follower->sent, ack.through);
    follower->waiting_since = now;
    if (Planted("owner.tells_of_a_commit_that_is_only_due")) LearnEverywhere(AckedByAll());
  }
  if (ack.wants_commit) {
    follower->wants_commit = true;
    follower->commit_sent = {};
    hurried_ = std::max(hurried_, ack.through);
  }
  // Every Append behind a lost one reports the same gap; resend once for them all.
  if (ack.gap && now - kReminderInterval >= follower->rewound_at) {
    Mark("owner.resent_entries");
    follower->sent = follower->acked;
    follower->rewound_at = now;
  }
}

void Owner::LearnEverywhere(Version version) {
  if (HasStarted() && version <= last()) learnt_ = std::max(learnt_, version);
}

bool Owner::BackupsHaveReaders() const {
  return std::ranges::any_of(followers_, &Follower::has_readers);
}

// Two backups of three could not tell that every member has an entry.
bool Owner::ShouldGuard() const {
  return guarded_after_ == Version{} && BackupsHaveReaders() && HasStarted() &&
         followers_.size() == 2;
}

Version Owner::AckedByAll() const {
  Version everywhere = last();
  for (const Follower& follower : followers_) {
    everywhere = std::min(everywhere, follower.acked);
    if (Planted("owner.commits_on_one_ack") && HasStarted()) break;
  }
  return everywhere;
}

std::shared_ptr<const std::atomic<Version>> Owner::WatchCommit() {
  if (watched_commit_ == nullptr)
    watched_commit_ = std::make_shared<std::atomic<Version>>(commit());
  return watched_commit_;
}

void Owner::Commit() {
  const Version everywhere = CommitDue();
  const bool is_acked = everywhere == AckedByAll();
  if (is_acked && std::exchange(unacked_bytes_, 0) > 0 && admission_.TakeWaitForLeeway()) {
    context_.events.OnChanged(ref().slots);
  }
  if (everywhere <= commit()) return;
  const bool starting = !HasStarted();
  if (starting && !promises().InheritedHaveRunOut(context_.clock.Now())) {
    Mark("owner.waited_for_old_promises");
    return;
  }
  const bool was_full = !CanOrder();
  const size_t bytes_before = log().bytes();
  CommitThrough(everywhere);
  if (watched_commit_ != nullptr) *watched_commit_ = commit();
  if (!is_acked) unacked_bytes_ += bytes_before - log().bytes();
  if (log().empty() && !BackupsHaveReaders()) guarded_after_ = {};
  if (starting) AnnounceStart();
  draining_ = was_full && log().bytes() > kPendingBytesMax / 2;
  if (admission_.TakeWaitForLeeway() || (was_full && !draining_) || starting) {
    context_.events.OnChanged(ref().slots);
  }
}

void Owner::AnnounceStart() {
  Mark("owner.started");
  handover_time_ = context_.clock.Now() - *past_.sealing_began;
  for (const LogTail& tail : install_->tails) {
    if (tail.installed == Epoch{}) continue;  // No log, so nothing is known.
    Outcome outcome{.tablet = {tail.slots, ref().epoch}, .commit = tail.commit};
    for (const Entry& entry : tail.pending) outcome.inherited.push_back(entry.version);
    for (const NodeId node : past_.members) context_.outbox.Send(node, outcome);
  }
  install_.reset();
  context_.events.OnNews();
}

void Owner::Flush() {
  Commit();
  admission_.ClaimWhatIsWanted();
  Reserve(admission_.claim());
  OnGranted(0, granted());
  if (log().bytes() > kUnhurriedBytesMax) Hurry();
  for (Follower& follower : followers_) {
    const bool commit_due = follower.wants_commit && follower.commit_sent < commit();
    const bool claim_due = follower.claim_sent < admission_.claim().id;
    if (follower.sent < last() || commit_due || claim_due || MustHurry(follower))
      SendEntries(follower);
  }
}

void Owner::SendEntries(Follower& follower) {
  if (follower.sent == follower.acked) follower.waiting_since = context_.clock.Now();
  Message message;
  auto& append = message.emplace<Append>();
  append.tablet = ref();
  append.commit = commit();
  append.previous = follower.sent;
  append.guarded_after = guarded_after_;
  append.claim = admission_.claim();
  append.wants_ack = !admission_.HasAnswered(NumberOf(follower));
  append.can_wait =
      follower.sent < last() && !MustHurry(follower) && !append.wants_ack && !follower.wants_commit;
  if (!append.can_wait) follower.hurried = last();
  const auto unsent =
      std::min(SequenceOf(last()) - SequenceOf(follower.sent), log().entries().size());
  for (auto entry = log().entries().end() - static_cast<ptrdiff_t>(unsent);
       entry != log().entries().end(); ++entry) {
    append.entries.push_back({entry->slot, entry->version, entry->records});
  }
  context_.outbox.Send(follower.node, message);
  follower.sent = last();
  follower.commit_sent = commit();
  follower.claim_sent = append.claim.id;
  if (commit() >= follower.acked) follower.wants_commit = false;
}

void Owner::Tick(Instant now) {
  if (context_.pool.IsOverrun() || admission_.IsOverrun(0))
    admission_.OnRoom(0, context_.OwnRoom());
  admission_.Tick();
  if (admission_.TakeWaitForRoom()) context_.events.OnChanged(ref().slots);
  for (Follower& follower : followers_) {
    if (IsUpToDate(follower) || now - follower.waiting_since < kReminderInterval) continue;
    // An Install can be megabytes. It is lost, and not just slow, if a later ping has got through.
    const bool installed = follower.acked != Version{};
    if (!installed && follower.answered_ping_at < follower.waiting_since) continue;
    follower.waiting_since = now;
    // Only new entries, so that a slow link is not sent all twice. The answer tells of any gap.
    installed ? SendEntries(follower) : SendInstall(follower.node);
  }
}

}  // namespace gimbal
