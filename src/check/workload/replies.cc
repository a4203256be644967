#include "check/workload/replies.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <span>
#include <vector>

#include "check/workload/commands.h"
#include "check/workload/values.h"

namespace gimbal::check {
namespace {

using Type = RespValue::Type;
using Replies = std::span<const RespValue>;

constexpr int64_t kVersionMax = int64_t{1} << 53;

bool IsError(const RespValue& reply) { return reply.type == Type::kError; }
bool IsOk(const RespValue& reply) { return reply.type == Type::kStatus && reply.text == "OK"; }

bool TakeVersion(const RespValue& reply, Operation& op) {
  if (reply.type != Type::kInteger || reply.integer < 1 || reply.integer > kVersionMax) {
    return false;
  }
  op.version = reply.integer;
  return true;
}

Outcome OkIf(bool well_formed) { return well_formed ? Outcome::kOk : Outcome::kMalformed; }

Outcome InterpretValue(const RespValue& reply, Operation& op) {
  const std::optional<ValueId> value = DecodeValue(reply);
  op.value = value.value_or(kAbsent);
  return OkIf(value.has_value());
}

Outcome InterpretGroup(const RespValue& reply, Operation& op) {
  const size_t parts = IsLarge(op.form) ? kLargeElements : kParts.size();
  if (reply.type != Type::kArray || reply.elements.size() != parts) {
    return Outcome::kMalformed;
  }
  if (!std::ranges::all_of(reply.elements, [](auto& e) { return DecodeValue(e).has_value(); })) {
    return Outcome::kMalformed;
  }
  op.value = *DecodeValue(reply.elements[0]);
  const bool whole =
      std::ranges::all_of(reply.elements, [&](auto& e) { return DecodeValue(e) == op.value; });
  return whole ? Outcome::kOk : Outcome::kTorn;
}

Outcome InterpretSortedSet(const RespValue& reply, Operation& op) {
  if (reply.type != Type::kArray) return Outcome::kMalformed;
  if (reply.elements.empty()) return Outcome::kOk;
  if (reply.elements.size() != 2 * kLargeElements) return Outcome::kTorn;
  const auto score_at = [&](size_t rank) {
    const std::string_view text = reply.elements[2 * rank + 1].text;
    int64_t score = 0;
    return absl::SimpleAtoi({text.data(), text.size()}, &score) ? score : 0;
  };
  op.value = ValueOfScores(score_at(0), score_at(kLargeElements - 1));
  for (size_t rank = 0; rank < kLargeElements; ++rank) {
    if (reply.elements[2 * rank].text != NameOfMember(op.value, rank) ||
        score_at(rank) != ScoreOfMember(op.value, rank)) {
      return Outcome::kTorn;
    }
  }
  return Outcome::kOk;
}

Outcome InterpretResult(const RespValue& reply, Operation& op) {
  const bool zero = reply.type == Type::kInteger && reply.integer == 0;
  switch (op.verb) {
    case Verb::kGet:
      return InterpretValue(reply, op);
    case Verb::kGetV:
      if (reply.type == Type::kNil) return Outcome::kOk;
      if (reply.type != Type::kArray || reply.elements.size() != 2 ||
          reply.elements[0].type == Type::kNil || !TakeVersion(reply.elements[1], op)) {
        return Outcome::kMalformed;
      }
      return InterpretValue(reply.elements[0], op);
    case Verb::kMGet:
      return op.form == Form::kSortedSet ? InterpretSortedSet(reply, op)
                                         : InterpretGroup(reply, op);
    case Verb::kSet:
    case Verb::kMSet:
      if (reply.type == Type::kNil && op.condition != Condition::kNone) return Outcome::kNoEffect;
      return OkIf(IsOk(reply));
    case Verb::kSetV:
      return OkIf(TakeVersion(reply, op));
    case Verb::kDel:
      return zero ? Outcome::kNoEffect : OkIf(reply.type == Type::kInteger && reply.integer == 1);
    case Verb::kDelV:
      if (zero && op.condition == Condition::kNone) return Outcome::kNoEffect;
      return OkIf(TakeVersion(reply, op));
    case Verb::kIncr:
      if (reply.type != Type::kInteger || reply.integer < 1) return Outcome::kMalformed;
      op.value = reply.integer;
      return Outcome::kOk;
  }
  return Outcome::kMalformed;
}

Outcome InterpretError(std::string_view error, bool plain, Operation& op) {
  const std::pair<absl::string_view, absl::string_view> words =
      absl::StrSplit(absl::string_view(error.data(), error.size()), ' ');
  const auto& [code, detail] = words;
  uint64_t number = 0;
  const bool numbered = absl::SimpleAtoi(detail, &number);
  if (code == "CONFLICT" && numbered && op.condition != Condition::kNone &&
      (number != 0 || op.condition == Condition::kIfVersion)) {
    op.version = number;
    return Outcome::kNoEffect;
  }
  if (code == "MOVED" && numbered && number == op.slot) return Outcome::kMoved;
  if (code == "TRYAGAIN" && (numbered || plain)) return Outcome::kTryAgain;
  if (code == "CLUSTERDOWN") return Outcome::kClusterDown;
  if (code == "UNCERTAIN") return Outcome::kUncertain;
  // Every request of the workload is legal, so ERR is never right.
  const bool refusal = code == "OOM" || code == "NOAUTH";
  const bool redis_refusal = code == "ASK" || code == "LOADING" || code == "MASTERDOWN" ||
                             code == "NOREPLICAS" || code == "READONLY";
  return refusal || (plain && redis_refusal) ? Outcome::kRefused : Outcome::kMalformed;
}

// A proxy that gives up on an MGET says so for each key.
bool IsGivenUp(const RespValue& reply, const Operation& op) {
  const auto is_late = [](const RespValue& e) {
    return IsError(e) && e.text.starts_with("TRYAGAIN");
  };
  return op.verb == Verb::kMGet && op.form == Form::kString &&
         reply.elements.size() == kParts.size() && std::ranges::all_of(reply.elements, is_late);
}

Outcome InterpretReply(const RespValue& reply, bool plain, Operation& op) {
  if (IsGivenUp(reply, op)) return InterpretError(reply.elements[0].text, plain, op);
  return IsError(reply) ? InterpretError(reply.text, plain, op) : InterpretResult(reply, op);
}

// HSET counts the fields that it added, and HDEL those that it removed: all of them, or none. So a
// put shows whether the key was there, just as one with that condition would have.
Outcome InterpretCount(const RespValue& reply, int64_t all, Operation& op) {
  if (reply.type != Type::kInteger) return Outcome::kMalformed;
  if (reply.integer != 0 && reply.integer != all) return Outcome::kTorn;
  if (op.IsDelete()) return reply.integer == 0 ? Outcome::kNoEffect : Outcome::kOk;
  op.condition = reply.integer == 0 ? Condition::kIfPresent : Condition::kIfAbsent;
  return Outcome::kOk;
}

Outcome InterpretCollection(const RespValue& reply, bool plain, Operation& op) {
  const bool counts = !IsError(reply) && (op.IsPut() || op.IsDelete());
  const int64_t all = IsLarge(op.form) ? kLargeElements : kParts.size();
  return counts ? InterpretCount(reply, all, op) : InterpretReply(reply, plain, op);
}

// Of MULTI and the commands that it queues.
bool AreQueued(Replies replies) {
  const auto is_queued = [](const RespValue& reply) { return reply.text == "QUEUED"; };
  return IsOk(replies.front()) && std::ranges::all_of(replies.subspan(1), is_queued);
}

Outcome InterpretTransaction(Replies replies, bool plain, Operation& op) {
  if (!AreQueued(replies.first(replies.size() - 1))) return Outcome::kMalformed;
  const RespValue& exec = replies.back();
  if (IsError(exec) || op.IsRead()) return InterpretReply(exec, plain, op);
  if (exec.elements.size() != kParts.size()) return Outcome::kMalformed;
  for (const RespValue& string : std::span(exec.elements).first(kParts.size() - 1)) {
    if (op.IsPut() ? !IsOk(string) : string.type != Type::kInteger) return Outcome::kMalformed;
    if (op.IsDelete() && string.integer != exec.elements.back().integer) return Outcome::kTorn;
  }
  return InterpretCount(exec.elements.back(), 1, op);
}

Outcome InterpretWatched(Replies replies, bool plain, Operation& op) {
  const RespValue& watch = replies[0];
  const RespValue& read_before = replies[1];
  const RespValue& exec = replies.back();
  if (!AreQueued(replies.subspan(2, replies.size() - 3))) return Outcome::kMalformed;
  if (IsError(exec)) return InterpretError(exec.text, plain, op);
  // After a redirect nothing is watched. After any other failure nothing may be written.
  if (!IsOk(watch) && !watch.text.starts_with("MOVED")) {
    return exec.type == Type::kNil ? InterpretError(watch.text, plain, op) : Outcome::kTorn;
  }
  if (exec.type == Type::kNil) return Outcome::kAborted;
  if (exec.elements.size() != 2) return Outcome::kMalformed;
  if (IsOk(watch) && !IsError(read_before) &&
      DecodeValue(read_before) != DecodeValue(exec.elements[0])) {
    return Outcome::kTorn;
  }
  return InterpretReply(exec.elements[1], plain, op);
}

Outcome InterpretAll(std::string_view bytes, bool plain, Operation& op) {
  std::vector<RespValue> replies(CommandsFor(op, {}).size());
  for (RespValue& reply : replies) {
    const RespRead read = ReadResp(bytes, reply);
    if (read.status != RespRead::Status::kComplete) return Outcome::kMalformed;
    bytes.remove_prefix(read.size);
  }
  if (!bytes.empty()) return Outcome::kMalformed;
  if (op.form == Form::kTransaction) return InterpretTransaction(replies, plain, op);
  if (op.form == Form::kWatched) return InterpretWatched(replies, plain, op);
  if (op.form == Form::kHash || IsLarge(op.form))
    return InterpretCollection(replies.front(), plain, op);
  return InterpretReply(replies.front(), plain, op);
}

}  // namespace

Operation Interpret(Operation op, std::string_view replies, bool plain) {
  const Outcome outcome = InterpretAll(replies, plain, op);
  op.outcome = outcome;
  return op;
}

}  // namespace gimbal::check
