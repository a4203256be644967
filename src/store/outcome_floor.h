#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "store/record/record.h"
#include "store/slot_store.h"

namespace gimbal {

// How far a slot has forgotten the outcomes of ONCE requests. It is a record, so every copy, pull
// and file carries it. The owner raises it by a log entry, and nobody lowers it.
//
// Invariant: a copy erases an outcome only if the floor that it has stored covers that. So a
// request whose outcome would expire after `expiry`, and is not there, has never run.
struct OutcomeFloor {
  // No outcome has a key of this length.
  static constexpr Key kKey{"floor", KeySpace::kOnce};

  // A slot without the record has forgotten nothing.
  static OutcomeFloor In(const std::optional<Record>& record);
  std::string Encoded() const;

  // Whether the record is an outcome that may be erased.
  bool Covers(const Record& record) const {
    return record.key.space == KeySpace::kOnce && record.version <= through &&
           record.ExpiredAt(expiry);
  }
  void RaiseTo(const OutcomeFloor& other);

  bool operator==(const OutcomeFloor&) const = default;

  Version through{};
  WallMs expiry = 0;
};

// Erases all that the store's floor covers, in one go. A running shard does it in slices instead.
void ForgetOutcomes(SlotStore& store);

}  // namespace gimbal
