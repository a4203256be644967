#pragma once

// What one client sent and got back. A history is a list of these, in any order.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/slot.h"
#include "base/time.h"

namespace gimbal::check {

// Stands for a key, or for a group of keys under one hash tag that are always written together.
using KeyId = uint64_t;

// Stands for a value. Each write has one of its own, so a read names the write that it saw.
using ValueId = uint64_t;
inline constexpr ValueId kAbsent = 0;

// Whom a request went to, numbered as the recorder likes. One above 2^32 is shown as an IPv4
// address and a port.
using EndpointId = uint64_t;

// Availability is reported in this many equal ranges of slots.
inline constexpr size_t kRangeCount = 64;
inline constexpr size_t kSlotsPerRange = kSlotCount / kRangeCount;

enum class Verb : uint8_t { kGet, kGetV, kMGet, kSet, kSetV, kMSet, kDel, kDelV, kIncr };

// How a verb is put to the server. The judge need not know: every form of a verb means the same.
enum class Form : uint8_t {
  kString,
  kHash,         // A group is the fields of one hash, and a counter is one field.
  kTransaction,  // A group is two strings and a hash, used between MULTI and EXEC.
  kWatched,      // A write between MULTI and EXEC, after a WATCH and a read of its key.
  kScript,       // The same strings as for kString, used by a Lua script one key at a time.
  kLargeHash,    // A group is all the fields of a hash that takes several pages.
  kSortedSet,    // A group is all the members of such a sorted set. The value decides their order.
  kList,         // A group is all the elements of such a list, which a script pushes and trims.
  kSet,          // The same for a set, whose members are a number and the value.
};

enum class Condition : uint8_t { kNone, kIfAbsent, kIfPresent, kIfVersion };

enum class Outcome : uint8_t {
  // The command ran.
  kOk,
  kNoEffect,  // CONFLICT, a failed NX or XX, or a deletion of nothing.
  // The command was not applied.
  kMoved,
  kTryAgain,
  kClusterDown,
  kRefused,  // Any other documented refusal.
  kAborted,  // An EXEC, because of its WATCH.
  kNotSent,  // No connection could be made.
  // The command may be applied, at any later time.
  kUncertain,
  kNoReply,  // The connection broke, or the client gave up.
  // The reply is wrong in itself.
  kTorn,       // The keys of a group differed, or a watched key changed and EXEC went ahead.
  kMalformed,  // An undocumented error, a reply of the wrong shape, or a damaged value.
};
inline constexpr size_t kOutcomeCount = static_cast<size_t>(Outcome::kMalformed) + 1;

// Plain data, so that a recording is an array of these.
struct Operation {
  Instant invoked{};
  Instant completed{};
  KeyId key = 0;
  EndpointId endpoint = 0;
  ValueId value = kAbsent;  // Written, read, or returned by INCR.
  uint64_t if_version = 0;
  uint64_t version = 0;  // In the reply, a CONFLICT's too; otherwise 0.
  uint64_t once = 0;     // Shared by the repeats of one ONCE request; otherwise 0.
  // The recorder's number for the connection that carried it, or 0 if that is not known.
  uint32_t connection = 0;
  // Rises in the order in which requests were sent on that connection.
  uint32_t position = 0;
  uint16_t recorder = 0;
  uint16_t ttl_ms = 0;
  Slot slot = 0;
  Verb verb = Verb::kGet;
  Form form = Form::kString;
  Condition condition = Condition::kNone;
  Outcome outcome = Outcome::kNoReply;
  bool read_back = false;  // Part of the last reading of every key.

  bool IsRead() const { return verb <= Verb::kMGet; }
  bool IsPut() const { return verb >= Verb::kSet && verb <= Verb::kMSet; }
  bool IsDelete() const { return verb == Verb::kDel || verb == Verb::kDelV; }
  // Not a read, nor a write that is known to have found its condition false.
  bool Changes() const { return !IsRead() && outcome != Outcome::kNoEffect; }

  bool Answered() const { return outcome <= Outcome::kNoEffect; }
  bool Unknown() const { return outcome >= Outcome::kUncertain; }
  bool Refused() const { return !Answered() && !Unknown(); }
};

std::string_view NameOf(Verb verb);
std::string_view NameOf(Outcome outcome);

// One line for a counterexample, with times counted from `origin`.
std::string Describe(const Operation& op, Instant origin);

}  // namespace gimbal::check
