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

constexpr Duration kReadersCountFor = 5s;

// Another shard's `last_write` may have come from a file of format 1, as an inherited entry's own
// version. So a copy is taken there only if it shows that it has the write.
bool ShowsThatItHas(const Copy& copy, Version last_write) {
  return last_write <= copy.through || SequenceOf(last_write) == 0 ||
         EpochOf(last_write) == Epoch{} ||
         std::ranges::binary_search(copy.pending, last_write, {}, &Entry::version) ||
         Planted("format1.entries_pass_for_commit_points");
}

// Takes a sealed copy to the commit point of the chosen log. It may have missed any number of
// epochs, if its slot had no write in them.
bool CarryOn(Copy& copy, Version commit, Version last_write, TabletEvents& events) {
  if (copy.CatchUp(ProvenCommit::OfLog(commit), events)) return true;
  if (last_write >= commit || !ShowsThatItHas(copy, last_write) ||
      !copy.CatchUp(ProvenCommit::OfLog(last_write), events)) {
    return false;
  }
  Mark("copy.missed_no_write");
  copy.through = commit;
  return true;
}

std::map<Slot, Voids> BySlot(const Voids& voids) {
  std::map<Slot, Voids> by_slot;
  for (Void given_up : voids) {
    for (const Slot slot : std::exchange(given_up.slots, {}).Each())
      by_slot[slot].push_back(given_up);
  }
  return by_slot;
}

}  // namespace

Replica::Replica(Context& context, SlotTable& slots, const Install& install)
    : context_(context),
      slots_(slots),
      ref_(install.tablet),
      role_(install.role),
      members_(install.members),
      promises_(install.members, context.self),
      reservation_(context.pool),
      last_(StartOf(install.tablet.epoch)) {
  const Instant now = context.clock.Now();
  slots_.SetFrozen(ref_.slots, false);
  if (!Planted("install.brings_no_voids")) slots_.ApplyVoids(install.voids);
  const std::map<Slot, Voids> voids = BySlot(install.voids);
  for (const LogTail& tail : install.tails) {
    Adopt(tail, install, voids);
    promises_.Inherit(tail.promises, now);
  }
}

TabletTraffic Replica::TakeTraffic() {
  TabletTraffic traffic = std::exchange(traffic_, {});
  const auto take = [](std::atomic<uint32_t>& count) {
    return count.load(std::memory_order_relaxed) == 0 ? 0 : count.exchange(0);
  };
  for (SharedReads& reads : shared_reads_) {
    const uint32_t skipping = take(reads.skipping);
    const uint32_t exposed = take(reads.exposed);
    traffic.reads += skipping + exposed;
    traffic.skipping += skipping;
    traffic.exposed += exposed;
  }
  const Instant now = context_.clock.Now();
  if (traffic.reads > 0) read_at_ = now;
  if (read_at_ < now - kReadersCountFor) read_at_.reset();
  return traffic;
}

void Replica::Push(Entry entry) {
  if (IsInDoubt(entry)) ++slots_[entry.slot].shared.entries_in_doubt;
  log_.Push(std::move(entry));
}

void Replica::Adopt(const LogTail& tail, const Install& install,
                    const std::map<Slot, Voids>& voids) {
  const LastWrites& last_writes = install.last_writes;
  std::multimap<Slot, const Entry*> inherited;
  for (const Entry& entry : tail.pending) inherited.emplace(entry.slot, &entry);
  for (const Slot slot : tail.slots.Each()) {
    SlotState& state = slots_[slot];
    CHECK(state.replica == nullptr);
    Copy* copy = state.copy.get();
    const Version last_write =
        last_writes.empty() ? kUnknownWrite : last_writes[slot - ref_.slots.first];
    const bool continues =
        copy != nullptr && (CarryOn(*copy, tail.commit, last_write, context_.events) ||
                            Planted("rejoin.mixes_old_and_new_copy"));
    const auto [first, end] = inherited.equal_range(slot);
    // An inherited entry may have been acknowledged at any time.
    const WallMs as_of = first == end ? install.sealed_at : 0;
    if (!continues) copy = &slots_.StartCopy(slot, tail.commit, last_write, as_of);
    if (Planted("install.keeps_own_pending_entries")) {
      for (const Entry& entry : copy->pending) Push(entry);
    }
    // If the chosen log is from this copy's epoch, no epoch in between has served.
    const bool own_log = copy->sole_owner && copy->installed == tail.installed;
    copy->sole_owner = IsOwner() && (own_log || first == end);
    copy->pending = {};
    copy->promises = nullptr;
    copy->RememberDeletions();
    if (const auto own = voids.find(slot); own != voids.end()) {
      // A recovery has accepted this copy. An idle backup would otherwise keep its date, and a
      // later recovery would hold the same failure of its disk against it again.
      const auto is_new = [&](const Void& one) { return one.epoch > copy->installed; };
      if (std::ranges::any_of(own->second, is_new)) copy->as_of = std::max(copy->as_of, as_of);
      copy->voids = own->second;
    }
    copy->installed = ref_.epoch;
    // The disk gets the new epoch together with the entries that it inherits, or it would show them
    // as abandoned.
    for (auto at = first; at != end && copy->watcher != nullptr; ++at) {
      if (at->second->version > copy->through) copy->pending.push_back(*at->second);
    }
    slots_.NoteAdopted(*copy);
    copy->pending = std::vector<Entry>();
    joined_at_ = std::max(joined_at_, copy->since);
    state.fence = ref_.epoch;
    state.replica = this;
  }
  for (const Entry& entry : tail.pending) {
    Copy& copy = *slots_[entry.slot].copy;
    // This member may have known of more commits than the one whose log was chosen.
    if (entry.version <= copy.through) continue;
    Mark("install.inherited_an_entry");
    if (Planted("install.applies_inherited_entries")) copy.Apply(entry, context_.events);
    Push(entry);
  }
  for (const Slot slot : tail.slots.Each()) slots_[slot].Publish();
}

void Replica::Seal() {
  const auto promises = std::make_shared<const GivenPromises>(promises_.Outstanding());
  while (!log_.empty()) {
    Entry entry = log_.PopFront();
    slots_[entry.slot].copy->pending.push_back(std::move(entry));
  }
  for (const Slot slot : ref_.slots.Each()) {
    SlotState& state = slots_[slot];
    state.shared.Withdraw();
    const bool any_in_doubt = state.shared.entries_in_doubt.exchange(0) > 0;
    state.replica = nullptr;
    state.copy->through = std::max(state.copy->through, commit_);
    state.copy->promises = promises;
    if (IsOwner() && HasStarted()) {
      state.copy->sole_owner = !any_in_doubt || Planted("guard.ends_with_its_epoch");
    }
    state.copy->NoteAdvance();
  }
}

void Replica::Add(Entry entry) {
  CHECK(entry.version == Next(last_));
  last_ = entry.version;
  Push(std::move(entry));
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

void Replica::ApplyInherited() {
  std::map<Slot, std::vector<Entry>> inherited;
  while (!log_.empty() && log_.entries().front().version < StartOf(ref_.epoch)) {
    Entry entry = log_.PopFront();
    inherited[entry.slot].push_back(std::move(entry));
  }
  foreseen_ = 0;
  is_applying_inherited_ = true;
  for (const auto& [slot, entries] : inherited) {
    slots_[slot].copy->ApplyInherited(entries, ref_.epoch, context_.events);
    slots_[slot].shared.entries_in_doubt -= entries.size();
  }
  is_applying_inherited_ = false;
}

void Replica::CommitThrough(Version commit) {
  // Every member has every committed entry, so only a broken peer could name a later one.
  if (commit <= commit_ || commit > last_ || EpochOf(commit) != ref_.epoch) return;
  if (std::exchange(commit_, commit) == Version{}) ApplyInherited();
  while (!log_.empty() && log_.entries().front().version <= commit) {
    if (foreseen_ == 0) {
      Prefetcher prefetcher(slots_, SlotStore::Purpose::kMerge);
      Foresee(commit, prefetcher);
      prefetcher.Fetch();
    }
    --foreseen_;
    const Entry entry = log_.PopFront();
    slots_[entry.slot].copy->Apply(entry, context_.events);
    if (IsInDoubt(entry)) --slots_[entry.slot].shared.entries_in_doubt;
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
    // Most entries have one record, and perhaps its ONCE outcome.
    for (int taken = 0; taken < 2 && !run.empty() && !prefetcher.IsFull(); ++taken) {
      prefetcher.Add(entry.slot, TakeRecord(run)->key);
    }
  }
}

}  // namespace gimbal
