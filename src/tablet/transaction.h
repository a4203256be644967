#pragma once

#include <optional>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "store/record.h"

namespace gimbal {

// A command's view of one slot. What it writes becomes one log entry, and its reply is held until
// that commits. Commands need not know about moves: if one reads a key that has not arrived, its
// writes and its reply are thrown away, and it is run again when the key is here. So a command
// must have no other effects, and should read only what it needs: a plain SET reads nothing.
class Transaction {
 public:
  virtual ~Transaction() = default;

  // The live record, this transaction's own writes included; never a tombstone, never expired.
  // The view lasts until the transaction ends.
  virtual std::optional<Record> Get(const Key& key) = 0;

  // Both copy their arguments. Sizes must be within the limits in store/record.h.
  virtual void Put(const Key& key, ValueType type, std::string_view value, WallMs expires_at) = 0;
  virtual void Delete(const Key& key) = 0;

  // The version that this transaction's writes will have.
  virtual Version WriteVersion() const = 0;
  virtual WallMs Now() const = 0;
};

}  // namespace gimbal
