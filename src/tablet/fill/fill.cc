#include "tablet/fill/fill.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

#include "base/marks.h"
#include "wire/memory_limits.h"

namespace gimbal {
namespace {

// About as many as are pulled between two ticks; sorting them all would stall the shard.
constexpr ptrdiff_t kHotSlots = 16;
// Of the shard's share of the memory. It must cover the rest of one slot.
constexpr size_t kOverdraftShare = 32;

}  // namespace

void Fills::OnSealed(SlotRange slots) {
  auto at = fills_.lower_bound({.slots = {slots.first, slots.first}});
  if (at != fills_.begin()) --at;
  while (at != fills_.end() && at->first.slots.first <= slots.last) {
    if (replicas_.Find(at->first) != nullptr) {
      ++at;
      continue;
    }
    ended_.Add(at->second.counts);
    if (at->second.slots_incomplete > 0) --incomplete_fills_;
    at = fills_.erase(at);
  }
}

void Fills::OnMapChanged() {
  for (auto& [tablet, fill] : fills_) {
    if (fill.slots_incomplete == 0) continue;
    const Nodes before = std::exchange(fill.live_holders, LiveHolders(fill));
    const auto is_back = [&](NodeId node) { return !Includes(before, node); };
    if (fill.slots_lost == 0 || std::ranges::none_of(fill.live_holders, is_back) ||
        Planted("loss.lasts_until_the_sweep")) {
      continue;
    }
    Mark("fill.doubted_a_loss");
    for (const Slot slot : tablet.slots.Each()) {
      if (fill.IsLost(slot)) fill.doubted.insert(slot);
    }
    fill.doubted_at = context_.clock.Now();
    fill.lost.assign(fill.lost.size(), false);
    fill.slots_lost = 0;
  }
}

Nodes Fills::LiveHolders(const Fill& fill) const {
  Nodes live;
  const Tablet* lineage = Lineage(fill);
  if (lineage == nullptr) return live;
  const auto is_live = [&](NodeId node) { return context_.map.IsLive(node.server); };
  std::ranges::copy_if(lineage->members, std::back_inserter(live), is_live);
  std::ranges::copy_if(lineage->donors, std::back_inserter(live), is_live);
  return live;
}

void Fills::OnInstalled(const TabletRef& tablet) {
  OnSealed(tablet.slots);
  Fill& fill = fills_[tablet];
  fill.tablet = tablet;
  fill.lost.resize(tablet.slots.Size());
  fill.misses.resize(tablet.slots.Size());
  fill.began_at = fill.size_heard_at = context_.clock.Now();
  fill.reservation.emplace(context_.pool);
  fill.live_holders = LiveHolders(fill);
  for (const Slot slot : tablet.slots.Each()) {
    const Copy& copy = *slots_[slot].copy;
    if (copy.MayLackKeys()) fill.ready.push_back({slot});
    if (!copy.IsComplete()) ++fill.slots_incomplete;
  }
  if (fill.slots_incomplete > 0) ++incomplete_fills_;
}

const Fill* Fills::Find(const TabletRef& tablet) const {
  const auto found = fills_.find(tablet);
  return found == fills_.end() ? nullptr : &found->second;
}

Fill* Fills::Find(const TabletRef& tablet) {
  return const_cast<Fill*>(std::as_const(*this).Find(tablet));
}

uint64_t Fills::SlotsIncomplete() const {
  uint64_t slots = 0;
  for (const auto& [tablet, fill] : fills_) slots += fill.slots_incomplete;
  return slots;
}

size_t Fills::BytesToCome() const {
  size_t bytes = bytes_of_next_wave_;
  for (const auto& [tablet, fill] : fills_) {
    if (fill.reservation && fill.reservation->granted()) bytes += fill.reservation->bytes();
  }
  return bytes;
}

int64_t Fills::OverdraftMax() const {
  const ServerInfo* server = context_.map.FindServer(context_.self.server);
  const size_t shards = server == nullptr ? 1 : server->shards;
  return static_cast<int64_t>(context_.pool.Budget() / shards / kOverdraftShare);
}

size_t Fills::RoomFor(const Fill& fill) const {
  const size_t room = context_.pool.RoomForCopies();
  if (!fill.ends_smaller) return room;
  // It may always ask, since a slot may have nothing left to bring.
  return std::max<size_t>(room, std::max<int64_t>(OverdraftMax() - overdraft_, 1));
}

bool Fills::TakeRoom(const Fill& fill, size_t bytes) {
  if (bytes <= context_.pool.RoomForCopies()) return true;
  if (bytes > RoomFor(fill)) return false;
  if (fill.ends_smaller) overdraft_ += static_cast<int64_t>(bytes);
  return true;
}

FillCounts Fills::Totals() const {
  FillCounts totals = ended_;
  for (const auto& [tablet, fill] : fills_) totals.Add(fill.counts);
  return totals;
}

const Tablet* Fills::Lineage(const Fill& fill) const {
  const Tablet* tablet = context_.map.FindTablet(fill.tablet.slots.first);
  return tablet == nullptr || tablet->epoch < fill.tablet.epoch ? nullptr : tablet;
}

bool Fills::StandsIn(const Fill& fill) const {
  const Tablet* lineage = Lineage(fill);
  return lineage != nullptr && Includes(lineage->stand_ins, context_.self) &&
         !fill.stands_in_no_more;
}

bool Fills::PostponeIfStandingIn(Fill& fill, Instant now) const {
  if (!StandsIn(fill)) return false;
  fill.began_at = fill.size_heard_at = now;
  fill.bytes_whole.reset();
  fill.bytes_newer = 0;
  replicas_.Find(fill.tablet)->SetHasRoomForAll(false);
  fill.reservation.emplace(context_.pool);
  return true;
}

Version Fills::KeptThrough(Slot slot) const {
  const Copy* older = slots_[slot].copy->CompleteOlder();
  return older == nullptr ? Version{} : std::max(older->through, older->Reach());
}

bool Fills::FitsTwice(const Copy& copy) const {
  const MemoryPool& pool = context_.pool;
  const size_t with_both = pool.Committed() + pool.Incoming() + copy.NeededBytes();
  return static_cast<double>(with_both) <= kFullnessForAnyCopy * static_cast<double>(pool.Budget());
}

// The disk has no complete copy of the slot from then until the new one has been saved.
bool Fills::MayAbsorb(const Fill& fill) const {
  const Tablet* lineage = Lineage(fill);
  return !slots_.HasADisk() || (lineage != nullptr && lineage->saved_twice);
}

bool Fills::CompleteFromOwnCopy(const Fill& fill, Slot slot) {
  if (!OwnCopySuffices(slot)) return false;
  const bool is_the_only_way = !FitsTwice(*slots_[slot].copy->CompleteOlder()) && !MayAbsorb(fill);
  return slots_.FoldIntoOlder(slot, is_the_only_way);
}

bool Fills::TryToAbsorbOwnCopy(Fill& fill, Slot slot, Version since) {
  if (since > KeptThrough(slot) || !MayAbsorb(fill) || !slots_.BeginToAbsorbOlder(slot, since)) {
    return false;
  }
  fill.counts.bytes += slots_[slot].copy->records->KeyValueBytes();
  fill.counts.records += slots_[slot].copy->records->RecordCount();
  SetLost(fill, slot, false);
  context_.events.OnChanged({slot, slot});
  return true;
}

void Fills::AbsorbSome() {
  Copy* copy = slots_.AbsorbSome();
  if (copy == nullptr) return;
  const SlotState& state = slots_[copy->slot];
  if (state.replica == nullptr || state.copy.get() != copy) return copy->Extend(Version{});
  Fill& fill = *Find(state.replica->ref());
  // The old records were not pulled, and the rest has been counted.
  const FillCounts counts = fill.counts;
  Extend(fill, copy->slot, Version{});
  fill.counts = counts;
}

void Fills::Extend(Fill& fill, Slot slot, Version since) {
  Copy& copy = *slots_[slot].copy;
  if (fill.ends_smaller && since == Version{}) {
    const auto freed = static_cast<int64_t>(copy.records->TombstoneBytes());
    overdraft_ = std::max(overdraft_ - freed, -OverdraftMax());
  }
  copy.Extend(since);
  SetLost(fill, slot, false);
  context_.events.OnChanged({slot, slot});
  const size_t bytes = copy.records->KeyValueBytes();
  const size_t records = copy.records->RecordCount();
  if (!copy.IsComplete() && !CompleteFromOwnCopy(fill, slot)) {
    if (TryToAbsorbOwnCopy(fill, slot)) return;
    Mark("fill.went_on_to_an_older_donor");
    fill.ready.push_front({.slot = slot, .tried_own_copy = true});
    return;
  }
  if (const Tablet* lineage = Lineage(fill)) slots_.FreeReplacedCopies(*lineage, slot);
  fill.counts.bytes += bytes;
  fill.counts.records += records;
  if (--fill.slots_incomplete > 0) return;
  Mark("fill.complete");
  fill.reservation->Resize(0);
  replicas_.Find(fill.tablet)->SetHasRoomForAll(true);
  --incomplete_fills_;
  context_.events.OnNews();
}

void Fills::PutHotSlotsFirst() {
  if (!AnyIncomplete()) return;
  for (auto& [tablet, fill] : fills_) {
    if (!std::exchange(fill.missed_since_sorted, false)) continue;
    // A sweep that has begun goes on: nothing is gained until it ends.
    const auto rank = [&fill = fill](const SlotTask& task) {
      return std::pair(task.donor.has_value(), fill.misses[task.slot - fill.tablet.slots.first]);
    };
    const auto sorted = std::min(std::ssize(fill.ready), kHotSlots);
    std::ranges::partial_sort(fill.ready, fill.ready.begin() + sorted, std::greater(), rank);
  }
}

void Fills::SetLost(Fill& fill, Slot slot, bool lost) {
  if (lost || slots_[slot].copy->IsComplete()) fill.doubted.erase(slot);
  auto flag = fill.lost[slot - fill.tablet.slots.first];
  if (flag == lost) return;
  flag = lost;
  if (lost) fill.lost_at = context_.clock.Now();
  fill.slots_lost += lost ? 1 : -1;
  context_.events.OnChanged({slot, slot});
}

}  // namespace gimbal
