#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/token_bucket.h"
#include "store/memory/copy_reservation.h"
#include "tablet/context.h"
#include "tablet/log/replicas.h"
#include "tablet/slots/slot_table.h"
#include "wire/pull_messages.h"
#include "wire/report_messages.h"

namespace gimbal {

// The bulk pull of one incomplete slot, from its present `since`.
struct SlotTask {
  // How the sweep's records get into the copy.
  enum class Way : uint8_t {
    // One by one, as they come.
    kMerged,
    // As the segments of `builder`, which replaces the copy's records when the sweep has ended.
    kBuilt,
    // One by one and by hash, because the donor's cleaner has outrun a sweep of its segments.
    kMergedForGood,
  };

  Slot slot = 0;
  // The shard's own older copy has been tried, and did not complete it.
  bool tried_own_copy = false;
  // How often the sweep has ended while this member's log was behind the donor's.
  uint32_t times_behind = 0;
  // A sweep that has begun goes on at the same donor.
  std::optional<NodeId> donor;
  PullCursor cursor;
  Nodes refused;
  // These would send more than fits beside the old copy. Another may have just the changes.
  Nodes passed_over;
  // These cannot send just what a loaded copy lacks.
  Nodes have_only_the_whole;
  // The copy's, when the sweep began.
  Version shrunk_to{};
  // Thinning has erased some that were pulled, so this sweep must not lower the copy's `since`.
  bool lacks_tombstones = false;

  Way way = Way::kMerged;
  // Only for kBuilt, from the first part. It has all that lies before `cursor`, so the two go
  // together.
  std::shared_ptr<SlotBuilder> builder;
  // For a sweep that began as segments: how many more records it may bring.
  std::optional<size_t> records_left;

  void BeginAgain() {
    cursor = {};
    builder.reset();
    records_left.reset();
  }
};

// What one replica still lacks.
struct Fill {
  TabletRef tablet;
  // Every incomplete slot is in one of these, in a pull in flight, being built, or absorbing its
  // old copy.
  std::deque<SlotTask> ready;
  // Every live donor has refused. They are tried again now and then.
  std::vector<SlotTask> stuck;
  // It asks for nothing until then.
  Instant rests_until;

  uint32_t slots_incomplete = 0;
  // By offset in the tablet: stuck, with no progress since.
  std::vector<bool> lost;
  uint32_t slots_lost = 0;
  // When a slot was last found to be lost.
  Instant lost_at;
  // Slots that were lost until a holder came back, and that it has not answered for yet.
  std::set<Slot> doubted;
  Instant doubted_at;
  // Members and donors, as of the last map.
  Nodes live_holders;
  FillCounts counts;

  // By offset in the tablet: how many keys requests have had to wait for.
  std::vector<uint32_t> misses;
  // A request needs so many keys, one after another, that only a whole slot will answer it in time.
  Instant uncapped_until = Instant::min();
  bool missed_since_sorted = false;

  // Holds it to the move's --max-rate, if there is one.
  TokenBucket rate_cap{10ms};

  // These are kept by FillReservations. The reservation is for what the copy still lacks.
  std::optional<CopyReservation> reservation;
  bool waits_for_memory = false;
  // The reservation is for every record that the new copy lacks, and counts on no old copy.
  bool reserves_all = false;
  // Its tombstones take more than it still lacks, so that finishing it frees memory.
  bool ends_smaller = false;
  // Of the records that are still to come, once a holder has told the size.
  std::optional<uint64_t> bytes_lacking;
  // The size of a complete copy, once a holder has told it.
  std::optional<uint64_t> bytes_whole;
  // While no member is complete that size is a donor's, and this is what the log has brought since.
  // Nobody knows how much of it replaces the donor's records, and how much adds to them.
  uint64_t bytes_newer = 0;
  uint64_t bytes_held = 0;
  // Its keys, and those of them that expire, as told with that.
  uint64_t keys_whole = 0;
  uint64_t expiring_keys_whole = 0;
  // When it last did, or else `began_at`.
  Instant size_heard_at;
  Instant began_at;
  Instant next_size_query_at;
  // Holders are asked in turn.
  size_t size_queries_sent = 0;

  // These are kept by TombstoneBound.
  uint64_t tombstone_bytes = 0;
  // They are filling the server, so the fill goes as fast as it can.
  bool is_pressed = false;
  // For a stand-in: it asks for its size to judge them, and then they have made it begin.
  bool wants_its_size = false;
  bool stands_in_no_more = false;
  // Or they crowd a server that has no room for the copy, so the coordinator is to find some.
  bool is_crowded_out = false;

  Instant pulled_at = Instant::min();

  bool IsLost(Slot slot) const { return lost[slot - tablet.slots.first]; }
  // Pulled records have gone into the copy's store, whose NeededBytes() was `before`.
  void NoteStored(Copy& copy, size_t before) {
    const size_t added = std::max(copy.records->NeededBytes(), before) - before;
    copy.pulled_bytes += added;
    NoteArrived(added);
  }
  void NoteArrived(size_t added) {
    reservation->Consume(added);
    if (bytes_lacking) *bytes_lacking -= std::min(*bytes_lacking, added);
  }
};

// The fills of a shard's replicas. A fill lasts as long as its replica; the next epoch's starts
// from the same copies, and loses only the sweeps in progress.
class Fills {
 public:
  Fills(Context& context, SlotTable& slots, Replicas& replicas)
      : context_(context), slots_(slots), replicas_(replicas) {}

  // These keep the fills matching the replicas. A failover calls them for thousands of tablets in a
  // row, so they look only at the fills of these slots.
  void OnSealed(SlotRange slots);
  void OnInstalled(const TabletRef& tablet);
  // A holder that is back may have what was lost, and a sweep could take hours to show whether it
  // does. So those slots are only doubted, until KeyPuller has asked.
  void OnMapChanged();

  Fill* Find(const TabletRef& tablet);
  const Fill* Find(const TabletRef& tablet) const;
  std::map<TabletRef, Fill>& all() { return fills_; }
  const std::map<TabletRef, Fill>& all() const { return fills_; }
  bool AnyIncomplete() const { return incomplete_fills_ > 0; }
  uint64_t SlotsIncomplete() const;
  // The memory that the fills have reserved, and not used yet, with that of the next wave.
  size_t BytesToCome() const;
  void SetBytesOfNextWave(size_t bytes) { bytes_of_next_wave_ = bytes; }
  // Of every fill that the shard has had.
  FillCounts Totals() const;

  // How much may be pulled for this fill now. One that `ends_smaller` may overdraw a little, and
  // pays that back with the tombstones of each slot that it completes.
  size_t RoomFor(const Fill& fill) const;
  // Before pulled records are stored. False if there is no room for them.
  bool TakeRoom(const Fill& fill, size_t bytes);
  void ForgiveOverdraft() { overdraft_ = 0; }

  // When pulling last had to stop at the pool's limit, reservations or not.
  Instant lacked_room_at() const { return lacked_room_at_; }
  void NoteLackOfRoom(Instant now) { lacked_room_at_ = now; }

  // Where the map's donors for this fill are; null while the map is behind.
  const Tablet* Lineage(const Fill& fill) const;
  bool StandsIn(const Fill& fill) const;
  // A stand-in's fill has yet to begin, and reserves nothing. False for any other.
  bool PostponeIfStandingIn(Fill& fill, Instant now) const;

  // How far this shard can take a complete copy that it kept from before it was away; 0 if none.
  Version KeptThrough(Slot slot) const;
  // That copy has all that the member's lacks, so Extend() may need no donor.
  bool OwnCopySuffices(Slot slot) const { return slots_[slot].copy->since <= KeptThrough(slot); }

  // Every write to the slot after `since` has been merged.
  void Extend(Fill& fill, Slot slot, Version since);
  // For a slot with too many changes to fold, which needs nothing but what its old copy has. If
  // this returns true, the slot will be completed from that, and needs its task no more.
  bool TryToAbsorbOwnCopy(Fill& fill, Slot slot) {
    return TryToAbsorbOwnCopy(fill, slot, slots_[slot].copy->since);
  }
  // The same after a sweep of the changes since then, whose tombstones need not have been kept.
  bool TryToAbsorbOwnCopy(Fill& fill, Slot slot, Version since);
  bool MayAbsorb(const Fill& fill) const;
  // A slice of that work; see SlotTable::IsAbsorbing().
  void AbsorbSome();
  // Brings the slots with the most misses to the front of each fill.
  void PutHotSlotsFirst();
  void SetLost(Fill& fill, Slot slot, bool lost);

 private:
  int64_t OverdraftMax() const;
  bool FitsTwice(const Copy& copy) const;
  bool CompleteFromOwnCopy(const Fill& fill, Slot slot);
  Nodes LiveHolders(const Fill& fill) const;

  Context& context_;
  SlotTable& slots_;
  Replicas& replicas_;
  std::map<TabletRef, Fill> fills_;
  size_t incomplete_fills_ = 0;
  size_t bytes_of_next_wave_ = 0;
  FillCounts ended_;
  // Negative if completed slots have freed more than was overdrawn.
  int64_t overdraft_ = 0;
  Instant lacked_room_at_ = Instant::min();
};

}  // namespace gimbal
