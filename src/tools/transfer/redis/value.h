#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "tools/transfer/cluster/record_sink.h"

namespace gimbal::transfer {

// A key and what it holds, as Redis's commands give it.
struct Value {
  // What HPEXPIRETIME says of an absent field, and PTTL of an absent key.
  static constexpr int64_t kGone = -2;

  std::string key;
  // The reply to TYPE.
  std::string type;
  // The reply to the command that reads this type. It is empty if the key is absent.
  std::vector<std::string> words;
  // By this machine's clock, or 0.
  WallMs deadline = 0;
  // For a hash: when each field expires, or a negative number.
  std::vector<int64_t> field_deadlines;
  // The key was given another type while it was read, so its contents are unknown.
  bool changed_type = false;

  bool IsString() const { return type == "string" || type == "none"; }
  bool IsCollection() const { return type == "hash" || type == "set" || type == "zset"; }
  bool IsAbsent() const { return words.empty(); }
};

// Says what Gimbal cannot hold about the value, as in "of type list". Empty if it can hold it.
std::string ObstacleOf(const Value& value);

// The value must be present, and have no obstacle.
absl::Status Store(const Value& value, RecordSink& sink);

// Whether `copy` is what Gimbal should hold for `source`. Their deadlines may differ by the time
// that reading takes, and so a key that is about to expire may already be absent on one side.
bool IsCopyOf(const Value& copy, const Value& source, WallMs now);

}  // namespace gimbal::transfer
