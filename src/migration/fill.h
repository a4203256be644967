#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/token_bucket.h"
#include "protocol/pull_messages.h"
#include "protocol/report_messages.h"
#include "replication/context.h"
#include "replication/replicas.h"
#include "replication/slots/slot_table.h"
#include "store/memory/reservation.h"

namespace gimbal {

// The bulk pull of one incomplete slot, from its present `since`.
struct SlotTask {
  Slot slot = 0;
  // A sweep that has begun goes on at the same donor.
  std::optional<NodeId> donor;
  PullCursor cursor;
  Nodes refused;
  // The furthest version that any of the donors which refused could reach.
  Version best_offer{};
};

// The progress of one replica in fetching the records that it lacks.
struct Fill {
  TabletRef tablet;
  // Every incomplete slot is in one of these, or in a pull in flight.
  std::deque<SlotTask> ready;
  // The slots that every live donor has refused. They are tried again now and then.
  std::vector<SlotTask> stuck;

  uint32_t slots_incomplete = 0;
  // Whether each slot, by its offset in the tablet, got stuck and has made no progress since.
  std::vector<bool> lost;
  uint32_t slots_lost = 0;
  // When a slot was last found to be lost.
  Instant lost_at;
  // The members and donors that were live in the last map.
  Nodes live_holders;
  FillCounts counts;

  // How many keys requests have had to wait for in each slot, by its offset in the tablet.
  std::vector<uint32_t> misses;
  bool missed_since_sorted = false;

  // Holds the fill to the move's --max-rate, if there is one.
  TokenBucket rate_cap{10ms};

  // These are kept by FillReservations. The reservation is for what the copy still lacks.
  std::optional<CopyReservation> reservation;
  bool waits_for_memory = false;
  // The size of a complete copy, once a holder of one has reported it.
  std::optional<uint64_t> bytes_whole;
  // When that size was last reported, or `began_at` if it never was.
  Instant size_heard_at;
  Instant began_at;
  // The holders are asked in turn.
  size_t size_queries_sent = 0;
  Instant next_size_query_at;

  Instant pulled_at;

  bool IsLost(Slot slot) const { return lost[slot - tablet.slots.first]; }
  // Call this after putting pulled records into `store`, whose NeededBytes() was `before`.
  void NoteStored(const SlotStore& store, size_t before) {
    reservation->Consume(std::max(store.NeededBytes(), before) - before);
  }
};

// The fills of a shard's replicas. A fill lasts as long as its replica; the next epoch's starts
// from the same copies, and loses only the pulls in progress.
//
// Invariants:
// - Every replica has exactly one fill, and every fill has a replica.
// - A fill's `slots_incomplete` counts the incomplete copies among its slots, and its `slots_lost`
//   counts those that are marked lost. Only an incomplete slot is lost.
// - Each incomplete slot has one task: ready, stuck, or in a pull in flight.
class Fills {
 public:
  Fills(Context& context, SlotTable& slots, Replicas& replicas)
      : context_(context), slots_(slots), replicas_(replicas) {}

  // These keep the fills matching the replicas. A failover calls them for thousands of tablets in a
  // row, so they look only at the fills of these slots.
  void OnSealed(SlotRange slots);
  void OnInstalled(const TabletRef& tablet);
  // Clears the lost marks of a fill if one of its holders is back. That holder may have what was
  // lost, and the bulk pull could take hours to reach those slots.
  void OnMapChanged();

  Fill* Find(const TabletRef& tablet);
  const Fill* Find(const TabletRef& tablet) const;
  std::map<TabletRef, Fill>& all() { return fills_; }
  const std::map<TabletRef, Fill>& all() const { return fills_; }
  bool AnyIncomplete() const { return incomplete_fills_ > 0; }
  uint64_t SlotsIncomplete() const;
  // The memory that the fills have reserved, and not used yet.
  size_t BytesToCome() const;
  // The counts of every fill that the shard has had, added up.
  FillCounts Totals() const;

  // When pulling last had to stop because the pool was at its limit, with or without a reservation.
  Instant lacked_room_at() const { return lacked_room_at_; }
  void NoteLackOfRoom(Instant now) { lacked_room_at_ = now; }

  // Returns the map's tablet, which names the fill's donors, or null while the map is behind the
  // fill.
  const Tablet* Lineage(const Fill& fill) const;

  // How far this shard can take a complete copy that it kept from before it was away; 0 if none.
  Version KeptThrough(const Fill& fill, Slot slot) const;

  // Records that every write to the slot after `since` has been merged. That may complete the slot.
  void Extend(Fill& fill, Slot slot, Version since);
  // Brings the slots with the most misses to the front of each fill.
  void PutHotSlotsFirst();
  void SetLost(Fill& fill, Slot slot, bool lost);

  // Checks the fills of these slots. A fill's counts are verified if all of its slots are among
  // them.
  void CheckInvariants(SlotRange slots) const;

 private:
  bool CompleteFromOwnCopy(const Fill& fill, Slot slot);
  Nodes LiveHolders(const Fill& fill) const;

  Context& context_;
  SlotTable& slots_;
  Replicas& replicas_;
  std::map<TabletRef, Fill> fills_;
  size_t incomplete_fills_ = 0;
  FillCounts ended_;
  Instant lacked_room_at_ = Instant::min();
};

}  // namespace gimbal
