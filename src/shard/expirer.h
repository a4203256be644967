#pragma once

#include <cstddef>
#include <deque>
#include <map>

#include "shard/log_ages.h"
#include "tablet/slots/slot_transaction.h"
#include "tablet/tablets.h"

namespace gimbal {

// Gives back the memory of expired records that nobody reads. It goes round the slots in the
// background, and through the whole log of each before the next. An owner logs the deletions, and
// every member forgets old ONCE records by itself.
class Expirer {
 public:
  Expirer(Context& context, Tablets& tablets)
      : context_(context), tablets_(tablets), transaction_(context.clock, tablets.slots()) {}

  // Grants the slots to look at in the coming interval.
  void Advance(Instant now, LogAges::OnOld on_old);
  bool HasWork() const { return slots_due_ > 0; }
  // Memory is short, and the round lags because requests leave the shard no idle time.
  bool HasUrgentWork() const;
  void Work();

  // Logs the key's deletion at once, if this shard owns it and it has expired. Returns true
  // if it owns the key and that has a time to live left.
  bool Expire(Slot slot, const Key& key);

 private:
  bool IsMemoryShort() const;
  void Step();
  // The slot's owner, if that is here and has room in its log.
  Owner* OwnerThatMayLog(Slot slot);
  bool HasTakenItsShare(const Owner& owner);
  void LogDeletions(Owner& owner);
  void ExpireSome(Slot slot, WallMs now);

  Context& context_;
  Tablets& tablets_;
  SlotTransaction transaction_;
  LogAges ages_;
  // The round's entries that were not committed when it last looked.
  std::map<TabletRef, std::deque<Version>> logged_;
  Slot next_slot_ = 0;
  size_t slots_due_ = 0;
  Instant next_grant_at_ = Instant::min();
  // A round after it last logged a deletion.
  Instant finds_keys_until_ = Instant::min();
};

}  // namespace gimbal
