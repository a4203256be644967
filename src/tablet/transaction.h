#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/ids.h"
#include "base/slot.h"
#include "base/time.h"
#include "store/record/record.h"
#include "store/slot_snapshots.h"
#include "tablet/work_meter.h"
#include "wire/region_role.h"

namespace gimbal {

// A command's view of one slot. What it writes becomes one log entry, and its reply is held until
// that commits. Commands need not know about moves: if one reads a key that has not arrived, its
// writes and its reply are thrown away, and it is run again when the key is here. So a command
// must have no other effects, and should read only what it needs: a plain SET reads nothing.
//
// Every lookup and write is charged to meter(), and throws if the command is past its budget.
class Transaction {
 public:
  virtual ~Transaction() = default;

  // The live record, this transaction's own writes included; never a tombstone, and never a user's
  // record that has expired. The view lasts until the transaction ends.
  std::optional<Record> Get(const Key& key) { return GetSince(key, Version{}); }
  // Like Get(), for a key that cannot have been written until after `since`. It needs no pull if
  // the copy goes back that far.
  std::optional<Record> GetSince(const Key& key, Version since) {
    std::optional<Record> record = Peek(key, since);
    if (record) meter_.ChargeRead(record->value.size());
    return record;
  }
  // Like GetSince(), but the value is not charged for. The caller ignores the value, or charges for
  // what it reads.
  std::optional<Record> Peek(const Key& key, Version since = {}) {
    meter_.ChargeLookup(key.bytes.size());
    return DoGet(key, since);
  }

  // Says that the page which was just looked up is missing, and where in its tree the command was
  // going. A pull of it then brings the pages on that way too. See Context::next_page.
  virtual void NoteGoal(const Key& /*page*/, std::string_view /*goal*/) {}
  // Whether the pages beside the one that was just missed should be pulled with it.
  virtual bool ReadsAhead() const { return false; }

  // Returns a number that is equal at two moments only if the key was not written in between, even
  // if it is absent at both. For an absent key it may also change without a write.
  virtual uint64_t StampOf(const Key& key) = 0;

  // As SlotStore::Scan(), with the records that Get() would give; `visit` may write. This needs the
  // whole slot to have arrived, and the transaction to have written nothing yet.
  virtual std::optional<uint32_t> Scan(uint32_t hash_from, size_t count,
                                       absl::FunctionRef<void(const Record&)> visit) = 0;
  // The `hash_from` with which a scan begins at this key.
  virtual uint32_t ScanPositionOf(const Key& key) const = 0;

  // A step of a snapshot of the slot, which has every write that was acknowledged before its first
  // step. A step may be taken twice, so a command that calls this can be run again.
  virtual SnapshotStep ReadSnapshot(const SnapshotCursor& /*cursor*/) { return {}; }

  // The keys from this slot to the end of its tablet. This needs all those slots to have arrived.
  struct KeyCount {
    size_t keys = 0;
    Slot last_slot = 0;
  };
  enum class Counted : uint8_t {
    // As Get() would see them before this transaction, which may mean a wait for a commit.
    kAsRead,
    // Only for an owner, and for a connection that has no write under way.
    kCommitted,
  };
  virtual KeyCount CountKeysToEndOfTablet(Counted counted) = 0;

  // The same for this slot alone, as Get() would see it.
  virtual size_t CountKeysOfSlot() = 0;

  // An estimate of the requests that have named the key first, here, in the last 10 or 20 s.
  virtual uint64_t RecentRequestsFor(const Key& /*key*/) const { return 0; }

  // For SLOTSYNC, at an owner: how many disks have the writes after `after`, from this slot to
  // `last_slot` or the end of the tablet. It counts those up to `version` if an earlier call gave
  // that, and otherwise all that have committed.
  struct DiskCount {
    Version version{};
    Slot last_slot = 0;
    size_t disks = 0;
    bool owner_has_a_disk = false;
    // The slots' last recovery, and the least time for which the owner has known of it.
    Epoch recovered{};
    Duration known_for{};
  };
  virtual DiskCount CountDisks(Slot last_slot, Version after, Version version) = 0;

  // For SLOTROLE and SLOTFOLLOW, at an owner.
  virtual RegionRole role() const { return {}; }
  // The tablet's slots. This needs its epoch to have started.
  virtual SlotRange StartedTablet() { return kAllSlots; }
  // Asks for a next epoch that has this role, unless this one has.
  virtual void AskForRole(RegionRole /*role*/) {}
  // Asks for an epoch that is at least this, and has the command run again in the next.
  virtual void AwaitEpoch(Epoch /*least*/) {}

  // kNone says that the command only takes data away, so that a full server may allow it.
  enum class Growth : uint8_t { kAny, kNone };

  // Both copy their arguments. Sizes must be within the limits in record/record.h.
  void Put(const Key& key, ValueType type, std::string_view value, WallMs expires_at,
           Growth growth = Growth::kAny) {
    meter_.ChargeWrite(key.bytes.size(), value.size());
    DoPut(key, type, value, expires_at, growth);
  }
  void Delete(const Key& key) {
    meter_.ChargeWrite(key.bytes.size(), 0);
    DoDelete(key);
  }

  // The members may refuse a write that adds a few megabytes.
  virtual bool IsShortOfMemory() const { return false; }

  // For random choices. It differs with each call, but is not secret. Each run of one request gets
  // the same ones, or it would miss other keys each time.
  virtual uint64_t RandomSeed() { return ++seeds_; }
  // What a script's TIME shows, in microseconds, if the clock says `now`.
  virtual int64_t TimeToShow(int64_t now) { return now; }

  virtual size_t WrittenBytes() const = 0;
  // Discards this transaction's writes, and invalidates the views that Get() gave.
  virtual void DiscardWrites() = 0;
  // RollBackTo() does the same for the writes since the savepoint. But a key that was found expired
  // stays deleted, because the reply may still show that it was absent.
  virtual size_t Savepoint() const = 0;
  virtual void RollBackTo(size_t savepoint) = 0;
  // Says that fields of this hash were found expired, so that they stay absent in the same way.
  virtual void NoteExpiry(const Key& /*key*/) {}

  // The version that this transaction's writes will have.
  virtual Version WriteVersion() const = 0;
  // Leaves so many versions unused before that one. Nothing may have been written yet.
  virtual void SkipVersions(size_t /*count*/) {}
  // The epoch in which the slot last went on from a cut, or 0.
  virtual Epoch LastRecovery() const { return {}; }
  // Deadlines up to this one have passed.
  virtual WallMs Now() const = 0;
  // What a time to live counts from. It is later than Now() only where clocks disagree and have no
  // majority, so that the wrong one shortens no life.
  virtual WallMs LatestNow() const { return Now(); }
  // What a remaining life is counted from. It is later than Now() only for a read that has waited,
  // and goes on as of its first run.
  virtual WallMs Present() const { return Now(); }
  virtual const Clock& clock() const = 0;

  // The meter has no budget until a command is run.
  WorkMeter& meter() { return meter_; }

 private:
  virtual std::optional<Record> DoGet(const Key& key, Version since) = 0;
  virtual void DoPut(const Key& key, ValueType type, std::string_view value, WallMs expires_at,
                     Growth growth) = 0;
  virtual void DoDelete(const Key& key) = 0;

  WorkMeter meter_;
  uint64_t seeds_ = 0;
};

}  // namespace gimbal
