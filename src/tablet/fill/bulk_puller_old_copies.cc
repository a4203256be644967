// Which slots may be pulled beside an old copy, whose memory comes back only at their end.

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/marks.h"
#include "tablet/fill/bulk_puller.h"
#include "tablet/fill/thinning.h"
#include "wire/memory_limits.h"

namespace gimbal {
namespace {

// A sweep of only the changes counts as small until it has brought one part in this many of the
// memory that a whole new copy would still need, and for as long as it could double and leave that
// part of the budget free.
constexpr size_t kFewChangesShare = 8;
// An old copy is thinned once writes have less than this share of the budget left. That keeps ahead
// of the changes, by this factor.
constexpr size_t kThinningRoomShare = 12;
constexpr size_t kThinningLead = 4;
// Changes of this share of the budget fit even on a server that is full for writes.
constexpr size_t kNegligibleChangesShare = 256;
// A donor that is incomplete, or of an older format, never tells the size of a slot.
constexpr Duration kSizeTimeout = 1s;
// Slots that were put off have been asked for twice by then.
constexpr Duration kIdleBeforeTrying = 500ms;
// These bound how much of an old copy's log is looked at for one part.
constexpr size_t kDroppingStepBytes = 16 * 1024;
constexpr size_t kDroppingStepsMax = 64;

// A fill that was interrupted leaves an unfinished copy, which stays for the writes after its
// `since`. What it had pulled is no part of that, and is not on its disk either. So where memory is
// short, about `bytes` of those records make way, as long as a member has them all.
void DropWhatEarlierFillsPulled(const Context& context, Copy& copy, size_t bytes) {
  const Tablet* tablet = context.map.FindTablet(copy.slot);
  if (context.pool.Room() > context.pool.Budget() / 2 || tablet == nullptr ||
      context.map.CountCompleteCopies(*tablet) == 0) {
    return;
  }
  for (Copy* old = copy.older.get(); old != nullptr; old = old->older.get()) {
    if (!old->MayLackKeys()) continue;
    std::string pulled;
    LogCursor& cursor = old->dropped_through;
    for (size_t step = 0; step < kDroppingStepsMax && pulled.size() < bytes; ++step) {
      if (old->records->Export(cursor, kDroppingStepBytes, {Version{}, old->since}, pulled)) break;
    }
    std::string_view run = pulled;
    while (const std::optional<Record> record = TakeRecord(run)) old->records->Erase(record->key);
    if (pulled.size() >= bytes) return;
    bytes -= pulled.size();
  }
}

}  // namespace

// The memory that a slot's new copy may still take before its old one can be freed. A copy that was
// loaded from disk does not count, since it can make way.
size_t BulkPuller::BytesUntilReplaced(Slot slot) const {
  const Copy* copy = slots_[slot].copy.get();
  if (copy == nullptr || !copy->MayLackKeys() || copy->older == nullptr || copy->older->loaded)
    return 0;
  const auto told = sizes_.find(slot);
  // The next may be only what an interrupted fill has left.
  const Copy* complete = copy->CompleteOlder();
  size_t whole = copy->older->NeededBytes();
  if (complete != nullptr && !complete->loaded) {
    // Thinning has taken those records out of the old copy, but not out of the slot.
    const size_t thinned = complete->IsThinned() ? complete->replacing_bytes.value_or(0) : 0;
    whole = std::max(whole, complete->NeededBytes() + thinned);
  }
  if (told != sizes_.end()) whole = told->second.bytes.value_or(whole);
  return whole - std::min(whole, copy->NeededBytes());
}

void BulkPuller::OnSize(const SizeReply& reply) {
  const auto asked = sizes_.find(reply.tablet.slots.first);
  if (asked == sizes_.end() || reply.tablet.slots.Size() != 1) return;
  const uint64_t bytes = std::min<uint64_t>(reply.bytes, context_.pool.Budget());
  const bool was_known = std::exchange(asked->second.bytes, bytes).has_value();
  // It may be on trial because an earlier donor told no size. It would fill the server and stay,
  // while another donor may have just the changes.
  if (!was_known && BytesUntilReplaced(asked->first) > context_.pool.RoomForCopies()) {
    replacing_.erase(asked->first);
  }
}

// A donor that is not a complete member cannot say whether its changes will fit, and the part that
// has come is not given back. Nor can they take the room of the old copy while the disk needs that.
// So many such changes must not take the last room for writes.
bool BulkPuller::WouldFillTheServer(const Fill& fill, NodeId donor, const SlotPart& part) const {
  const Tablet* tablet = context_.map.FindTablet(part.slot);
  if (tablet == nullptr || part.next.after == Version{} || part.status == SlotPart::Status::kEnd) {
    return false;
  }
  const bool is_complete = Includes(tablet->members, donor) && !Includes(tablet->filling, donor);
  // In a recovery or such a move, the second disk may have to be this one.
  const bool awaits_a_disk = !fills_.MayAbsorb(fill) && !tablet->IsRecovering() &&
                             !RestsOnItsDonors(context_.map, *tablet);
  if (is_complete && !awaits_a_disk) return false;
  const size_t share = context_.pool.Budget() / kFewChangesShare;
  return slots_[part.slot].copy->NeededBytes() > share && context_.pool.Room() < share / 2;
}

// Returns whether the changes can take the room of what they replace: they leave some to writes, or
// have taken none.
bool BulkPuller::MakeRoomInPlace(const Fill& fill, SlotTask& task, const SlotPart& part) {
  Copy& copy = *slots_[part.slot].copy;
  if (part.next.after == Version{} || !fills_.MayAbsorb(fill) || !MayThin(context_, copy)) {
    return false;
  }
  const MemoryPool& pool = context_.pool;
  const size_t negligible = pool.Budget() / kNegligibleChangesShare;
  const auto both = [&] { return copy.NeededBytes() + copy.CompleteOlder()->NeededBytes(); };
  if (copy.bytes_with_the_old == 0) copy.bytes_with_the_old = both();
  const bool is_worth_it = task.lacks_tombstones || copy.NeededBytes() > negligible;
  if (pool.Room() < pool.Budget() / kThinningRoomShare && is_worth_it) {
    const size_t bytes = kThinningLead * std::max(part.records.size(), kDroppingStepBytes);
    task.lacks_tombstones |= ThinOldCopy(context_, copy, bytes);
  }
  return pool.Room() + pool.Garbage() >= pool.Budget() / kFewChangesShare / 2 ||
         both() <= copy.bytes_with_the_old + negligible;
}

// A slot that replaces an old copy gives its memory back only when it is complete. So its sweep
// begins only if it and all those that have begun can end.
bool BulkPuller::AdmitBesideOldCopy(const Fill& fill, Pull& pull, const SlotPart& part) {
  DropWhatEarlierFillsPulled(context_, *slots_[part.slot].copy, 2 * part.records.size());
  const auto remaining = [&](Slot slot) { return BytesUntilReplaced(slot); };
  std::erase_if(replacing_,
                [&](Slot slot) { return slots_[slot].replica == nullptr || remaining(slot) == 0; });
  if (MakeRoomInPlace(fill, pull.tasks.front(), part)) return true;
  if (WouldFillTheServer(fill, pull.donor, part)) return false;
  const size_t room = context_.pool.RoomForCopies();
  // What was admitted as a sweep of only the changes may begin again as one of the whole slot.
  const bool begins = part.from.copy != part.next.copy || part.from.after != part.next.after;
  if (begins && part.next.after == Version{} && remaining(part.slot) > room) {
    replacing_.erase(part.slot);
  }
  if (remaining(part.slot) == 0 || replacing_.contains(part.slot)) return true;
  // A sweep of only the changes needs far less than the old copy, until it shows otherwise.
  const size_t brought = slots_[part.slot].copy->records->NeededBytes() + part.records.size();
  const bool is_small = brought <= remaining(part.slot) / kFewChangesShare ||
                        brought + context_.pool.Budget() / kFewChangesShare <= room;
  if (part.next.after != Version{} && is_small) return true;
  const bool ends = part.status == SlotPart::Status::kEnd;
  size_t needed = ends ? part.records.size() : remaining(part.slot);
  if (!ends) {
    for (const Slot slot : replacing_) needed += remaining(slot);
  }
  const Instant now = context_.clock.Now();
  if (needed > room) {
    const SlotSize& size = sizes_.try_emplace(part.slot, SlotSize{now}).first->second;
    context_.outbox.Send(pull.donor, SizeQuery{{{part.slot, part.slot}, pull.tablet.epoch}});
    // When nothing else gets on, one slot is tried anyway, unless it is known not to fit.
    const bool may_fit = ends || part.next.after != Version{} ||
                         (!size.bytes && now - size.first_asked_at > kSizeTimeout);
    if (!may_fit || !replacing_.empty() || now - admitted_at_ <= kIdleBeforeTrying) {
      return false;
    }
  }
  if (!ends) replacing_.insert(part.slot);
  admitted_at_ = now;
  return true;
}

// A member that is complete may have no horizon, while a copy that began when this shard left has
// just what it missed. So every donor is asked before the slot is said to lack room.
void BulkPuller::PutOff(Fill& fill, Pull& pull, const SlotPart& part) {
  Mark("fill.put_off_a_slot_that_would_not_fit");
  SlotTask task = std::move(pull.tasks.front());
  pull.tasks.pop_front();
  DropWhatEarlierFillsPulled(context_, *slots_[task.slot].copy,
                             kDroppingStepsMax * kDroppingStepBytes);
  const bool is_too_much =
      part.next.after == Version{} || WouldFillTheServer(fill, pull.donor, part);
  if (is_too_much && fills_.KeptThrough(task.slot) != Version{}) {
    if (!Includes(task.passed_over, pull.donor)) {
      task.passed_over.push_back(pull.donor);
      task.donor.reset();
      task.BeginAgain();
      return fill.ready.push_back(std::move(task));
    }
    task = {task.slot};
  }
  fills_.NoteLackOfRoom(context_.clock.Now());
  fill.stuck.push_back(std::move(task));
}

}  // namespace gimbal
