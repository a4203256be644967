#pragma once

// Steps that the data commands share.

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "command/reply.h"
#include "tablet/transaction.h"

namespace gimbal {

// When the key expires, or 0. A hash's record expires earlier than that if all its fields do.
WallMs DeadlineOf(const Record& record);

// What a key holds, for a command that works on a whole string.
struct Found {
  // The key holds another type, and the error has been written.
  bool refused = false;
  std::optional<Record> record;
  // If the string is stored in chunks, the record's value is a view of this.
  std::unique_ptr<std::string> assembled;

  std::string_view ValueOr(std::string_view absent) const {
    return record ? record->value : absent;
  }
  WallMs ExpiresAt() const { return record ? DeadlineOf(*record) : 0; }
};

// For a record that is not a plain string. Returns the error if it is not one in chunks either.
std::string_view Assemble(Found& found, Transaction& transaction);

inline Found FindString(std::string_view key, Transaction& transaction, Reply& reply) {
  Found found{.record = transaction.Get({key})};
  if (found.record && found.record->type != ValueType::kString) [[unlikely]] {
    const std::string_view error = Assemble(found, transaction);
    found.refused = !error.empty();
    if (found.refused) reply.Error(error);
  }
  return found;
}

std::string_view TypeName(const Record& record);

// Returns the sum, or writes an error and returns nothing.
std::optional<int64_t> AddOrRefuse(int64_t value, int64_t increment, Reply& reply);

// The ways to give a time: EX, PX, EXAT and PXAT.
struct TimeUnit {
  int64_t ms = 1;
  bool absolute = false;

  bool operator==(const TimeUnit&) const = default;
};

inline constexpr TimeUnit kInSeconds{1000, false};
inline constexpr TimeUnit kInMs{1, false};
inline constexpr TimeUnit kAtSeconds{1000, true};
inline constexpr TimeUnit kAtMs{1, true};

std::optional<TimeUnit> TimeUnitOf(std::string_view option);

struct TimeArgument {
  TimeUnit unit;
  std::string_view amount;
};

// Writes the error for a time that is out of range.
std::nullopt_t RefuseTime(std::string_view command, Reply& reply);

// When the key is to expire, or nothing and an error that names `command`. The first takes only
// positive amounts, as SET does; the second any, as EXPIRE does.
std::optional<WallMs> PositiveDeadline(TimeArgument time, std::string_view command, WallMs now,
                                       Reply& reply);
std::optional<WallMs> AnyDeadline(TimeArgument time, std::string_view command, WallMs now,
                                  Reply& reply);

struct ExpireCondition {
  bool nx = false;
  bool xx = false;
  bool gt = false;
  bool lt = false;

  // Returns false if the word is not one of the four.
  bool Take(std::string_view option);

  // A key without a deadline counts as having the latest one.
  bool Holds(WallMs current, WallMs wanted) const {
    if (current == 0) return !xx && !gt;
    return !nx && (!gt || wanted > current) && (!lt || wanted < current);
  }
};

// Writes `record` with a deadline, or deletes it if that has passed.
void PutUntil(const Record& record, WallMs deadline, Transaction& transaction);
void PutForGood(const Record& record, Transaction& transaction);

}  // namespace gimbal
