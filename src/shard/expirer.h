#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "migration/tablets.h"
#include "shard/slot_transaction.h"

namespace gimbal {

// Gives back the memory of expired records that nobody reads. It goes round the slots in the
// background; an owner logs the deletions, and every member forgets old ONCE records by itself.
// In the same round an owner deletes the pages of collections that are gone.
class Expirer {
 public:
  Expirer(Context& context, Tablets& tablets)
      : context_(context), tablets_(tablets), transaction_(context, tablets.slots()) {}

  // Decides how many slots may be looked at in the coming interval.
  void Advance(Instant now);
  bool HasWork() const { return credit_ > 0; }
  void Work();

  // Called before a costly write, to delete about as many dead pages of the slot as that can
  // create. Background work alone would fall behind clients that replace one large collection after
  // another.
  void CatchUp(Slot slot);

  uint64_t expired_keys() const { return expired_keys_; }

 private:
  // Returns whether it removed anything.
  bool ExpireSome(Slot slot, WallMs now);

  // Reviews some collections on the slot's list. Returns whether it should be called again.
  bool ReviewSome(Slot slot);
  // Null unless this shard owns the slot, and its log has room for background work.
  Owner* FindWritableOwner(Slot slot);
  void Log(Owner& owner);

  Context& context_;
  Tablets& tablets_;
  SlotTransaction transaction_;
  uint64_t expired_keys_ = 0;
  Slot next_slot_ = 0;
  // How far the list of `next_slot_` has been reviewed.
  std::optional<CollectionId> next_review_;
  // Passing one slot by costs 1.
  size_t credit_ = 0;
  Instant next_grant_at_ = Instant::min();
};

}  // namespace gimbal
