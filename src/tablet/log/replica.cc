#include "tablet/log/replica.h"

#include <algorithm>
#include <map>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/marks.h"

namespace gimbal {
namespace {

// Less than this is not worth telling the other shards of.
constexpr size_t kReservedBytesStep = 4096;

// What an earlier recovery chose must be chosen again, since this one may have other sources.
void BeginAgainBelow(Epoch recovery, SlotRange range, SlotTable& slots) {
  if (Planted("loss.choice_outlives_its_recovery")) return;
  for (const Slot slot : range.Each()) {
    for (Copy* copy = slots[slot].copy.get(); copy != nullptr; copy = copy->older.get()) {
      if (copy->installed < recovery) copy->since = copy->SinceForALaterRecovery();
    }
  }
}

}  // namespace

Replica::Replica(Context& context, SlotTable& slots, const Install& install)
    : context_(context),
      slots_(slots),
      ref_(install.tablet),
      members_(install.members),
      promises_(install.members, context.self),
      reservation_(context.pool),
      last_(StartOf(install.tablet.epoch)) {
  const Instant now = context.clock.Now();
  const bool decides = install.decider == context.self;
  if (decides) {
    // A key that the lost copies had deleted may come back from an older one.
    slots_.absent_keys().Clear();
    slots_.glimpses().Clear();
  }
  if (install.recovery != Epoch{}) BeginAgainBelow(install.recovery, ref_.slots, slots_);
  for (const LogTail& tail : install.tails) {
    Adopt(tail, decides || Planted("loss.backups_keep_their_copies") ? Epoch{} : install.recovery,
          install.last_writes);
    promises_.Inherit(tail.promises, now);
  }
  if (install.recovery == Epoch{}) return;
  for (const Slot slot : ref_.slots.Each()) {
    Copy& copy = *slots_[slot].copy;
    if (copy.began == Version{}) copy.began = copy.since;
    // The decider has carried on a copy from before the recovery. It may skip a gap under that,
    // which no copy here would show, and its own suspect would be lost with its disk.
    const bool may_hide_a_choice = !copy.IsComplete() && copy.since != EndOf(EpochOf(copy.since)) &&
                                   copy.since < StartOf(install.recovery);
    if (!decides && may_hide_a_choice && !Planted("loss.forgets_a_gap_under_an_empty_copy")) {
      slots_.Suspect(slot, {.after = install.recovery});
    }
  }
}

// A copy that was last installed before `first_epoch` is not carried on.
void Replica::Adopt(const LogTail& tail, Epoch first_epoch, const LastWrites& last_writes) {
  std::multimap<Slot, const Entry*> inherited;
  for (const Entry& entry : tail.pending) inherited.emplace(entry.slot, &entry);
  for (const Slot slot : tail.slots.Each()) {
    SlotState& state = slots_[slot];
    CHECK(state.replica == nullptr);
    Copy* copy = state.copy.get();
    const bool continues =
        copy != nullptr && copy->installed >= first_epoch &&
        (copy->CatchUp(tail.commit, context_.events) || Planted("rejoin.mixes_old_and_new_copy"));
    if (!continues) {
      copy = &slots_.StartCopy(
          slot, tail.commit,
          last_writes.empty() ? kUnknownWrite : last_writes[slot - ref_.slots.first]);
    }
    if (Planted("install.keeps_own_pending_entries")) {
      for (const Entry& entry : copy->pending) log_.Push(entry);
    }
    // If the chosen log is from this copy's epoch, no epoch in between has served.
    const bool own_log = copy->sole_owner && copy->installed == tail.installed;
    const auto [first, end] = inherited.equal_range(slot);
    copy->sole_owner = IsOwner() && (own_log || first == end);
    copy->pending = {};
    copy->promises = nullptr;
    copy->RememberDeletions();
    copy->installed = ref_.epoch;
    // The disk gets the new epoch together with the entries that it inherits, or it would show them
    // as abandoned.
    for (auto at = first; at != end && copy->watcher != nullptr; ++at) {
      if (at->second->version > copy->through) copy->pending.push_back(*at->second);
    }
    slots_.NoteAdopted(*copy);
    copy->pending = std::vector<Entry>();
    state.fence = ref_.epoch;
    state.replica = this;
  }
  for (const Entry& entry : tail.pending) {
    Copy& copy = *slots_[entry.slot].copy;
    // This member may have known of more commits than the one whose log was chosen.
    if (entry.version <= copy.through) continue;
    Mark("install.inherited_an_entry");
    if (Planted("install.applies_inherited_entries")) copy.Apply(entry, context_.events);
    log_.Push(entry);
  }
}

void Replica::Seal() {
  const auto promises = std::make_shared<const GivenPromises>(promises_.Outstanding());
  while (!log_.empty()) {
    Entry entry = log_.PopFront();
    slots_[entry.slot].copy->pending.push_back(std::move(entry));
  }
  for (const Slot slot : ref_.slots.Each()) {
    SlotState& state = slots_[slot];
    state.replica = nullptr;
    state.copy->through = std::max(state.copy->through, commit_);
    state.copy->promises = promises;
    state.copy->sole_owner |= IsOwner() && HasStarted();
    state.copy->NoteAdvance();
  }
}

void Replica::Add(Entry entry) {
  CHECK(entry.version == Next(last_));
  last_ = entry.version;
  log_.Push(std::move(entry));
}

void Replica::Reserve(const RoomClaim& claim) {
  const size_t pending = log_.bytes() - log_.bytes() % kReservedBytesStep;
  if (claim.id > granted_.id) {
    const size_t wanted = std::min<uint64_t>(claim.bytes, context_.pool.Budget());
    granted_ = {claim.id, reservation_.Resize(pending, pending + wanted) - pending};
    return;
  }
  if (claim.id == granted_.id) granted_.bytes = std::min(granted_.bytes, claim.bytes);
  reservation_.Resize(pending + granted_.bytes, pending + granted_.bytes);
}

void Replica::CommitThrough(Version commit) {
  // Every member has every committed entry, so only a broken peer could name a later one.
  if (commit <= commit_ || commit > last_ || EpochOf(commit) != ref_.epoch) return;
  commit_ = commit;
  while (!log_.empty() && log_.entries().front().version <= commit) {
    if (foreseen_ == 0) {
      Prefetcher prefetcher(slots_, SlotStore::Purpose::kMerge);
      Foresee(commit, prefetcher);
      prefetcher.Fetch();
    }
    --foreseen_;
    const Entry entry = log_.PopFront();
    slots_[entry.slot].copy->Apply(entry, context_.events);
  }
  if (wake_at_ && *wake_at_ <= commit) {
    wake_at_.reset();
    context_.events.OnChanged(ref_.slots);
  }
}

void Replica::Foresee(Version commit, Prefetcher& prefetcher) {
  for (const Entry& entry : log_.entries() | std::views::drop(foreseen_)) {
    if (entry.version > commit || prefetcher.IsFull()) break;
    ++foreseen_;
    std::string_view run = entry.records;
    if (const auto first = TakeRecord(run)) prefetcher.Add(entry.slot, first->key);
  }
}

}  // namespace gimbal
