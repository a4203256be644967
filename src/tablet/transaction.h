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
#include "tablet/work_meter.h"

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
  // For a key that cannot have been written until after `since`. It needs no pull if the copy goes
  // back that far.
  std::optional<Record> GetSince(const Key& key, Version since) {
    std::optional<Record> record = Peek(key, since);
    if (record) meter_.ChargeRead(record->value.size());
    return record;
  }
  // The same, but the value is not charged for. The caller ignores it, or charges for what it
  // reads.
  std::optional<Record> Peek(const Key& key, Version since = {}) {
    meter_.ChargeLookup(key.bytes.size());
    return DoGet(key, since);
  }

  // Equal at two moments only if the key was not written in between, even if it is absent at both.
  // For an absent key it may differ although it was not.
  virtual uint64_t StampOf(const Key& key) = 0;

  // As SlotStore::Scan(), with the records that Get() would give; `visit` may write. This needs the
  // whole slot to have arrived, and the transaction to have written nothing yet.
  virtual std::optional<uint32_t> Scan(uint32_t hash_from, size_t count,
                                       absl::FunctionRef<void(const Record&)> visit) = 0;
  // The `hash_from` with which a scan begins at this key.
  virtual uint32_t ScanPositionOf(const Key& key) const = 0;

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

  // Both copy their arguments. Sizes must be within the limits in store/record/record.h.
  void Put(const Key& key, ValueType type, std::string_view value, WallMs expires_at) {
    meter_.ChargeWrite(key.bytes.size(), value.size());
    DoPut(key, type, value, expires_at);
  }
  void Delete(const Key& key) {
    meter_.ChargeWrite(key.bytes.size(), 0);
    DoDelete(key);
  }

  virtual size_t WrittenBytes() const = 0;
  // Ends the views that Get() gave.
  virtual void DiscardWrites() = 0;

  // The version that this transaction's writes will have.
  virtual Version WriteVersion() const = 0;
  virtual WallMs Now() const = 0;

  // It has no budget until a command is run.
  WorkMeter& meter() { return meter_; }

 private:
  virtual std::optional<Record> DoGet(const Key& key, Version since) = 0;
  virtual void DoPut(const Key& key, ValueType type, std::string_view value, WallMs expires_at) = 0;
  virtual void DoDelete(const Key& key) = 0;

  WorkMeter meter_;
};

}  // namespace gimbal
