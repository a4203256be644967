#include "tablet/fill/fill_reservations.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "tablet/fill/tombstone_bound.h"
#include "wire/memory_limits.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// Each answer costs both sides a look at every slot of the tablet. Once a reservation is granted,
// answers only correct its size.
constexpr Duration kQueryIntervalUntilGranted = 250ms;
constexpr Duration kQueryIntervalOnceGranted = 1s;
// After this long without an answer, a fill goes on without a reservation.
constexpr Duration kAnswerTimeout = 2s;
// A fill waits this long before it takes the server's room to serve. By then the other fills of the
// same failure are known, and the coordinator has had time to find or make more room.
constexpr Duration kSqueezeAfter = 5s;
// A fill that ran into the pool's limit counts as short of memory for this long, so that one which
// gets a little room now and then does not pass for healthy.
constexpr Duration kShortOfMemoryFor = 1s;
// The servers of a new cluster have their tablets by then.
constexpr Duration kStandByAfter = 2s;
// Of the budget. The pager keeps no more than half of what is unused.
constexpr double kStandByShare = 0.45;
// Of the budget. Two copies of the same records are never quite the same size.
constexpr size_t kSizeErrorShare = 128;

// A fill has no reservation until it hears its size. So while it waits for that answer, it pulls
// only if less than half of the budget is used or reserved.
bool HasPlentyOfRoom(const MemoryPool& pool) {
  return pool.Committed() + pool.Incoming() + pool.Awaited() < pool.Budget() / 2;
}

bool IsFull(const MemoryPool& pool) { return pool.Room() < pool.Budget() / 64; }

// A donor that has missed an epoch tells too small a size. If the true one cannot fit, going on
// would only take the room of the writes.
bool HasOutgrownItsGrant(const MemoryPool& pool, const Fill& fill, uint64_t granted) {
  const auto promised = static_cast<double>(pool.Committed() + pool.Incoming());
  return fill.reservation->bytes() > granted + pool.Budget() / kSizeErrorShare &&
         promised > kFullnessToFinish * static_cast<double>(pool.Budget());
}

// Whether the tablet waits for only one copy, and another server then gets its memory back.
bool ReleasesADonor(const ClusterMap& map, const Tablet& tablet) {
  return tablet.filling.size() == 1 && std::ranges::any_of(tablet.donors, [&](NodeId donor) {
           return map.IsLive(donor.server) && !Includes(tablet.members, donor);
         });
}

// Whether the balancer is taking this tablet off a server that has a repair to fill.
bool MakesRoomForARepair(const ClusterMap& map, const Tablet& tablet) {
  if (tablet.cause != Cause::kBalancer || tablet.repair_cannot_end) return false;
  const auto is_relieved = [&](NodeId filler) {
    const auto has = [&](const Nodes& nodes) {
      return std::ranges::count(nodes, filler.server, &NodeId::server) > 0;
    };
    return tablet.next_members.empty() ? has(tablet.donors)
                                       : has(tablet.members) && !has(tablet.next_members);
  };
  return std::ranges::any_of(map.tablets(), [&](const Tablet& other) {
    return std::ranges::any_of(other.filling, is_relieved) && map.IsRestoring(other);
  });
}

// One that waits only to hear its size is not short of memory. Replacing it would begin that wait
// again for every filler of the tablet.
bool LacksMemory(const Context& context, const Fills& fills, const Fill& fill) {
  if (fills.StandsIn(fill)) return fill.is_crowded_out;
  return (fill.waits_for_memory && fill.bytes_whole) ||
         context.clock.Now() < fills.lacked_room_at() + kShortOfMemoryFor;
}

uint64_t BytesOfNewCopies(const SlotTable& table, SlotRange slots) {
  uint64_t bytes = 0;
  for (const Slot slot : slots.Each()) bytes += table[slot].copy->NeededBytes();
  return bytes;
}

uint64_t BytesFromTheLog(const SlotTable& table, SlotRange slots) {
  uint64_t bytes = 0;
  for (const Slot slot : slots.Each()) {
    const Copy& copy = *table[slot].copy;
    // One that was never filled has no such part.
    if (copy.IsComplete() && copy.pulled_bytes == 0) continue;
    const size_t others = copy.pulled_bytes + copy.ArrivingBytes() + copy.records->TombstoneBytes();
    bytes += copy.NeededBytes() - std::min(copy.NeededBytes(), others);
  }
  return bytes;
}

// Loaded copies make way when a pull shows a complete copy. But a fill that lacks memory does not
// pull, and those that an interrupted recovery has left may hold all of that memory. So in a
// recovery they also make way when a complete member answers such a fill with its size.
void FreeLoadedCopiesInTheWay(SlotTable& slots, const Fill& fill, const Tablet* tablet) {
  if (tablet == nullptr || !tablet->IsRecovering() || !slots.MayGiveUpLoadedCopies(*tablet)) {
    return;
  }
  for (const Slot slot : fill.tablet.slots.Each()) {
    const Copy& copy = *slots[slot].copy;
    if (copy.MayLackKeys() && copy.older != nullptr) slots.FreeLoadedCopiesThatAreBehind(slot);
  }
}

}  // namespace

void FillReservations::OnQuery(NodeId from, const SizeQuery& query) {
  SizeReply reply{query.tablet};
  for (const Slot slot : query.tablet.slots.Each()) {
    const Copy* copy = slots_[slot].copy.get();
    size_t later_bytes = 0;
    for (; copy != nullptr && (!copy->IsComplete() || copy->IsVoid()); copy = copy->older.get()) {
      later_bytes += copy->NeededBytes();
    }
    if (copy == nullptr) return;
    reply.bytes += copy->records->NeededBytes();
    // Only the later records that stand for erased ones count. The copy may still have the others.
    if (copy->IsThinned()) {
      reply.bytes += std::min(later_bytes, copy->replacing_bytes.value_or(later_bytes));
    }
    reply.keys += copy->records->RecordCount();
    reply.expiring_keys += copy->records->ExpiringRecordCount();
  }
  context_.outbox.Send(from, reply);
}

void FillReservations::OnReply(const SizeReply& reply) {
  Fill* fill = fills_.Find(reply.tablet);
  if (fill == nullptr || fill->slots_incomplete == 0) return;
  if (LacksMemory(context_, fills_, *fill)) {
    FreeLoadedCopiesInTheWay(slots_, *fill, fills_.Lineage(*fill));
  }
  // What was granted by the map's estimate is granted anew by the true size.
  if (!fill->bytes_whole) fill->reservation->Withdraw();
  // The bound keeps the pool's sums from overflowing.
  fill->bytes_whole = std::min<uint64_t>(reply.bytes, 16 * context_.pool.Budget());
  fill->keys_whole = reply.keys;
  fill->expiring_keys_whole = reply.expiring_keys;
  fill->size_heard_at = context_.clock.Now();
  const auto beyond = [&](uint64_t bytes) {
    return *fill->bytes_whole - std::min(*fill->bytes_whole, bytes);
  };
  const uint64_t held = BytesHeld(reply.tablet.slots);
  const uint64_t tombstones = std::min(held, TombstoneBytes(slots_, reply.tablet.slots));
  // Without a complete member the size is a donor's. It leaves out the later writes, which may be
  // all that this shard holds, so then the tombstones alone must stand for half of it.
  const bool is_sure = CountCompleteCopies(*fill) > 0 || beyond(2 * tombstones) == 0;
  fill->ends_smaller = tombstones > 0 && beyond(held) == 0 && is_sure;
  // Tombstones make way for records only when their slot is complete. So a reservation that has
  // been granted keeps the room for all the records that are still to come, or for their
  // tombstones.
  const uint64_t granted = fill->reservation->granted() ? fill->reservation->bytes() : 0;
  const bool had_plenty = HasPlentyOfRoom(context_.pool);
  fill->bytes_held = held;
  const bool is_a_donors =
      CountCompleteCopies(*fill) == 0 && !Planted("fill.takes_new_keys_for_old");
  fill->bytes_newer =
      is_a_donors ? std::min(held - tombstones, BytesFromTheLog(slots_, reply.tablet.slots)) : 0;
  // It is granted by the least that it may lack, and then keeps the room for the most.
  const uint64_t arrived = held - (fill->reservation->granted() ? fill->bytes_newer : 0);
  fill->reservation->Resize(std::clamp(granted, beyond(arrived), beyond(arrived - tombstones)));
  if (fill->reservation->granted() && HasOutgrownItsGrant(context_.pool, *fill, granted)) {
    fill->reservation->Withdraw();
  }
  fill->bytes_lacking = beyond(held - tombstones);
  const uint64_t reserved = fill->reservation->bytes();
  fill->reserves_all = reserved >= beyond(BytesOfNewCopies(slots_, reply.tablet.slots)) &&
                       reserved + context_.pool.Budget() / kSizeErrorShare >= *fill->bytes_lacking;
  Review(*fill, fill->size_heard_at);
  if (!had_plenty || HasPlentyOfRoom(context_.pool)) return;
  // Fills that began without a size must stop now, or they would take what has been reserved.
  for (auto& [ref, other] : fills_.all()) {
    if (!other.bytes_whole && other.slots_incomplete > 0) Review(other, fill->size_heard_at);
  }
}

// An older copy counts, since it is either completed or freed when its slot has been filled. One
// from the disk counts in full, since it makes way if it must. So does one that is being thinned.
uint64_t FillReservations::BytesHeld(SlotRange slots) const {
  uint64_t bytes = 0;
  for (const Slot slot : slots.Each()) {
    size_t largest = 0;
    for (const Copy* copy = slots_[slot].copy.get(); copy != nullptr; copy = copy->older.get()) {
      if (copy->loaded || copy->IsThinned()) {
        bytes += copy->NeededBytes();
      } else {
        largest = std::max(largest, copy->NeededBytes());
      }
      if (copy->IsComplete()) break;
    }
    bytes += largest;
  }
  return bytes;
}

void FillReservations::OnMapChanged(std::span<const Tablet> changed) {
  for (const Tablet& tablet : changed) {
    kept_.erase(kept_.lower_bound(tablet.slots.first), kept_.upper_bound(tablet.slots.last));
    coming_next_.erase(coming_next_.lower_bound(tablet.slots.first),
                       coming_next_.upper_bound(tablet.slots.last));
    if (tablet.turn == Turn::kNext && Includes(tablet.next_members, context_.self) &&
        !Includes(tablet.members, context_.self)) {
      coming_next_[tablet.slots.first] =
          std::min<uint64_t>(tablet.bytes_expected, context_.pool.Budget());
    }
    // The copy is not measured before the new epoch has started, so as not to delay the handover.
    if (!tablet.started || Includes(tablet.members, context_.self)) continue;
    const bool is_donor = Includes(tablet.donors, context_.self);
    if (!is_donor && (slots_.loaded_count() == 0 || tablet.IsSettled())) continue;
    const uint64_t bytes = BytesHeld(tablet.slots);
    if (is_donor || bytes > 0) {
      kept_[tablet.slots.first] = {.tablet = {tablet.slots, tablet.epoch}, .bytes_held = bytes};
    }
  }
  CountTheNextWave();
  queued_.OnMapChanged(changed);
}

void FillReservations::Begin(const TabletRef& tablet) {
  Fill& fill = *fills_.Find(tablet);
  if (fill.slots_incomplete > 0) Review(fill, context_.clock.Now());
}

// The pager then works through the pause between two waves.
void FillReservations::CountTheNextWave() {
  size_t bytes = 0;
  for (const auto& [first, expected] : coming_next_) bytes += expected;
  fills_.SetBytesOfNextWave(bytes);
}

// A server that has joined a running cluster, and has never held a tablet, is there to be filled.
// On a virtual machine, pages that were never touched come at a fraction of a move's speed, so its
// pager uses the wait.
void FillReservations::StandBy(Instant now) {
  const ServerInfo* server = context_.map.FindServer(context_.self.server);
  if (!fills_.all().empty() || context_.pool.Used() > 0) {
    stands_by_from_ = Instant::max();
  } else if (server == nullptr || context_.map.tablets().empty()) {
    return;
  } else if (!stands_by_from_) {
    stands_by_from_ = now + kStandByAfter;
  } else if (now >= *stands_by_from_) {
    context_.store.Warm(
        0, static_cast<size_t>(kStandByShare * static_cast<double>(context_.pool.Budget())) /
               server->shards);
  }
}

void FillReservations::Tick(Instant now) {
  StandBy(now);
  context_.store.PublishGarbage();
  queued_.Publish();
  if (context_.pool.Room() > 0) fills_.ForgiveOverdraft();
  if (slots_.loaded_count() > 0 && context_.pool.Awaited() > 0 && now >= next_freeing_at_) {
    next_freeing_at_ = now + kQueryIntervalOnceGranted;
    slots_.ScheduleFreeing(kAllSlots);
  }
  // Loaded copies can be freed with no change to the map.
  if (slots_.loaded_count() != loaded_when_measured_ && now >= next_measuring_at_) {
    loaded_when_measured_ = slots_.loaded_count();
    next_measuring_at_ = now + kQueryIntervalOnceGranted;
    OnMapChanged(context_.map.tablets());
  }
  if (!fills_.AnyIncomplete()) return;
  // Tablets with the fewest complete copies get the first choice of the room.
  std::vector<std::pair<size_t, Fill*>> due;
  for (auto& [ref, fill] : fills_.all()) {
    if (fill.slots_incomplete == 0) continue;
    if (fill.reservation->granted() && now < fill.next_size_query_at && !IsPutOff(fill)) continue;
    due.emplace_back(CountCompleteCopies(fill), &fill);
  }
  std::ranges::stable_sort(due, {}, [](const auto& entry) { return entry.first; });
  for (const auto& [complete_copies, fill] : due) Review(*fill, now);
}

// A third copy that still waits for its absentee has not begun. If the server has filled up
// meanwhile, and could not finish its repairs anyway, the writes have more use for that room.
bool FillReservations::HoldsRoomInVain(const Fill& fill, const Tablet& tablet) const {
  const MemoryPool& pool = context_.pool;
  return fill.reservation->granted() && tablet.AwaitsAnAbsentee() && fill.counts.bytes == 0 &&
         context_.clock.Now() < fill.began_at + kAbsenteeWait && IsFull(pool) &&
         pool.Awaited() > 0 && CountCompleteCopies(fill) >= 2 &&
         !Includes(tablet.returned, context_.self);
}

// In a repair that cannot end, a server makes its third copies only if they all fit beside its room
// to serve. Otherwise each would take room that the writes to the others need.
bool FillReservations::IsPutOff(const Fill& fill) const {
  const Tablet* tablet = fills_.Lineage(fill);
  if (tablet != nullptr && HoldsRoomInVain(fill, *tablet)) return true;
  if (tablet == nullptr || !tablet->repair_cannot_end || Planted("fill.takes_the_room_of_writes")) {
    return false;
  }
  if (!fill.bytes_whole) return CountCompleteCopies(fill) >= 2;
  const MemoryPool& pool = context_.pool;
  const double limit =
      FullnessForOneCopy(fill.reservation->bytes(), *fill.bytes_whole, CountCompleteCopies(fill));
  const auto with_all = static_cast<double>(pool.Committed() + pool.Incoming() + pool.Awaited());
  return limit == kFullnessForAnyCopy && with_all > limit * static_cast<double>(pool.Budget());
}

void FillReservations::TryToGrant(Fill& fill, const Tablet& tablet, Instant now) const {
  CopyReservation& reservation = *fill.reservation;
  if (!fill.bytes_whole && queued_.Covers(fill.tablet.slots)) return;
  if (RestsOnItsDonors(context_.map, tablet) && !tablet.repair_cannot_end) {
    if (!fill.bytes_whole) {
      const uint64_t expected = std::min<uint64_t>(tablet.bytes_expected, context_.pool.Budget());
      reservation.Resize(expected - std::min(expected, BytesHeld(fill.tablet.slots)));
    }
    if (fill.bytes_whole || reservation.bytes() > 0) reservation.TryToGrant(kFullnessToFinish, 0);
    return;
  }
  if (!fill.bytes_whole) return;
  const bool may_squeeze = (now - fill.began_at >= kSqueezeAfter && !tablet.repair_cannot_end) ||
                           PartsCopies(context_.map, tablet, context_.self) ||
                           MakesRoomForARepair(context_.map, tablet);
  // A server that is full has no room to serve to keep, and the memory that its other fills wait
  // for may be what this one would release.
  const bool goes_alone =
      may_squeeze && IsFull(context_.pool) && ReleasesADonor(context_.map, tablet);
  const double limit =
      FullnessForOneCopy(reservation.bytes(), *fill.bytes_whole, CountCompleteCopies(fill));
  reservation.TryToGrant(
      goes_alone || queued_.Covers(fill.tablet.slots) ? kFullnessToFinish : limit,
      may_squeeze ? kFullnessToFinish : 0);
}

void FillReservations::Review(Fill& fill, Instant now) {
  if (Planted("fill.reserves_nothing")) return;
  if (fills_.PostponeIfStandingIn(fill, now)) {
    if (fill.wants_its_size && now >= fill.next_size_query_at) Ask(fill, now);
    return;
  }
  CopyReservation& reservation = *fill.reservation;
  const Tablet* tablet = fills_.Lineage(fill);
  const bool is_put_off = IsPutOff(fill);
  if (is_put_off) {
    reservation.Withdraw();
  } else if (tablet != nullptr && !reservation.granted()) {
    TryToGrant(fill, *tablet, now);
  }
  if (fill.bytes_whole && queued_.Covers(fill.tablet.slots)) {
    queued_.Release(fill.tablet.slots);
    queued_.Publish();
  }
  const bool is_granted = reservation.granted() && fill.bytes_whole;
  if (fill.bytes_whole && !is_granted) Mark("fill.waited_for_memory");
  const bool may_begin = !fill.bytes_whole && HasPlentyOfRoom(context_.pool);
  fill.waits_for_memory =
      is_put_off || (!is_granted && !may_begin && now - fill.size_heard_at < kAnswerTimeout);
  slots_[fill.tablet.slots.first].replica->SetHasRoomForAll(is_granted && fill.reserves_all);
  if (now >= fill.next_size_query_at) Ask(fill, now);
}

size_t FillReservations::CountCompleteCopies(const Fill& fill) const {
  const Tablet* tablet = fills_.Lineage(fill);
  return tablet == nullptr ? kCopies : context_.map.CountCompleteCopies(*tablet);
}

// Complete members are preferred, since a donor's copy does not follow the writes and deletions.
// Those that are filling come last, since they seldom answer.
void FillReservations::Ask(Fill& fill, Instant now) {
  const Tablet* tablet = fills_.Lineage(fill);
  if (tablet == nullptr) return;
  Nodes holders;
  for (const NodeId node : fill.live_holders) {
    if (Includes(tablet->members, node) && !Includes(tablet->filling, node))
      holders.push_back(node);
  }
  if (holders.empty()) {
    for (const NodeId donor : tablet->donors) {
      if (context_.map.IsLive(donor.server)) holders.push_back(donor);
    }
  }
  if (holders.empty()) holders = fill.live_holders;
  if (holders.empty()) return;
  context_.outbox.Send(holders[fill.size_queries_sent++ % holders.size()], SizeQuery{fill.tablet});
  fill.next_size_query_at =
      now + (fill.reservation->granted() ? kQueryIntervalOnceGranted : kQueryIntervalUntilGranted);
}

std::vector<CopySize> FillReservations::CopySizes() const {
  std::vector<CopySize> sizes;
  for (const auto& [first, size] : kept_) sizes.push_back(size);
  if (!fills_.AnyIncomplete()) return sizes;
  for (const auto& [ref, fill] : fills_.all()) {
    if (fill.slots_incomplete == 0) continue;
    const uint64_t whole = fill.bytes_whole.value_or(0) + fill.bytes_newer;
    const uint64_t unreserved = whole - std::min(whole, fill.reservation->bytes());
    sizes.push_back(
        {.tablet = ref,
         .bytes_held = fill.reservation->granted() ? unreserved : std::min(whole, fill.bytes_held),
         .bytes_whole = whole,
         .lacks_memory = LacksMemory(context_, fills_, fill)});
  }
  return sizes;
}

}  // namespace gimbal
