#pragma once

// Steps that the data commands share.

#include <optional>
#include <string_view>

#include "command/reply.h"
#include "tablet/transaction.h"

namespace gimbal {

// What a key holds, for a command that works on one type.
struct Found {
  // The key holds another type, and the error has been written.
  bool refused = false;
  std::optional<Record> record;

  std::string_view ValueOr(std::string_view absent) const {
    return record ? record->value : absent;
  }
  WallMs ExpiresAt() const { return record ? record->expires_at : 0; }
};

inline Found Expecting(ValueType type, const std::optional<Record>& record, Reply& reply) {
  Found found{.record = record};
  found.refused = found.record && found.record->type != type;
  if (found.refused) {
    reply.Error("WRONGTYPE Operation against a key holding the wrong kind of value");
  }
  return found;
}

inline Found Find(std::string_view key, ValueType type, Transaction& transaction, Reply& reply) {
  return Expecting(type, transaction.Get({key}), reply);
}

// As Transaction::Peek(), this does not charge for the value.
inline Found Peek(std::string_view key, ValueType type, Transaction& transaction, Reply& reply) {
  return Expecting(type, transaction.Peek({key}), reply);
}

std::string_view TypeName(ValueType type);

// The sum, or nothing and an error.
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

// When the key is to expire, or nothing and an error that names `command`. The first takes only
// positive amounts, as SET does; the second any, as EXPIRE does.
std::optional<WallMs> PositiveDeadline(TimeArgument time, std::string_view command, WallMs now,
                                       Reply& reply);
std::optional<WallMs> AnyDeadline(TimeArgument time, std::string_view command, WallMs now,
                                  Reply& reply);

// Writes `record` with a deadline, or deletes it if that has passed.
void PutUntil(const Record& record, WallMs deadline, Transaction& transaction);

}  // namespace gimbal
