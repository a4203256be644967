#include "check/workload/commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include "client/resp_reader.h"

namespace gimbal::check {
namespace {

using Type = RespValue::Type;

constexpr size_t kGroupSize = 3;
constexpr int64_t kVersionMax = int64_t{1} << 53;

// "id:size:" and `size` letters that depend on the id, so that damage shows. Counters are bare.
std::string EncodeValue(ValueId id, uint32_t size) {
  std::string text = fmt::format("{}:{}:", id, size);
  for (uint32_t i = 0; i < size; ++i) text += static_cast<char>('a' + (id + i) % 23);
  return text;
}

std::optional<ValueId> DecodeValue(const RespValue& reply) {
  if (reply.type == Type::kNil) return kAbsent;
  if (reply.type != Type::kString) return std::nullopt;
  const std::pair<absl::string_view, absl::string_view> fields =
      absl::StrSplit(absl::string_view(reply.text.data(), reply.text.size()), ':');
  ValueId id = 0;
  uint32_t size = 0;
  if (!absl::SimpleAtoi(fields.first, &id) || id == kAbsent) return std::nullopt;
  if (fields.first.size() == reply.text.size()) return id;
  if (!absl::SimpleAtoi(fields.second, &size) || size > reply.text.size()) return std::nullopt;
  return EncodeValue(id, size) == reply.text ? std::optional(id) : std::nullopt;
}

bool TakeVersion(const RespValue& reply, Operation& op) {
  if (reply.type != Type::kInteger || reply.integer < 1 || reply.integer > kVersionMax)
    return false;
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
  if (reply.type != Type::kArray || reply.elements.size() != kGroupSize) return Outcome::kMalformed;
  if (!std::ranges::all_of(reply.elements, [](auto& e) { return DecodeValue(e).has_value(); })) {
    return Outcome::kMalformed;
  }
  op.value = *DecodeValue(reply.elements[0]);
  const bool whole =
      std::ranges::all_of(reply.elements, [&](auto& e) { return DecodeValue(e) == op.value; });
  return whole ? Outcome::kOk : Outcome::kTorn;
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
      return InterpretGroup(reply, op);
    case Verb::kSet:
    case Verb::kMSet:
      if (reply.type == Type::kNil && op.condition != Condition::kNone) return Outcome::kNoEffect;
      return OkIf(reply.type == Type::kStatus && reply.text == "OK");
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
  const bool refusal = code == "OOM" || code == "ERR" || code == "NOAUTH";
  const bool redis_refusal = code == "ASK" || code == "LOADING" || code == "MASTERDOWN" ||
                             code == "NOREPLICAS" || code == "READONLY";
  return refusal || (plain && redis_refusal) ? Outcome::kRefused : Outcome::kMalformed;
}

}  // namespace

std::vector<std::string> ArgumentsOf(const Operation& op, const Spelling& spelling) {
  std::vector<std::string> arguments{std::string(NameOf(op.verb))};
  const auto add = [&](const auto&... words) { (arguments.push_back(fmt::to_string(words)), ...); };
  const bool group = op.verb == Verb::kMGet || op.verb == Verb::kMSet;
  for (size_t i = 0; i < (group ? kGroupSize : 1); ++i) {
    group ? add(fmt::format("{{{}}}{}", spelling.key_name, i)) : add(spelling.key_name);
    if (op.IsPut()) arguments.push_back(EncodeValue(op.value, spelling.value_bytes));
  }
  if (op.condition == Condition::kIfAbsent) add("NX");
  if (op.condition == Condition::kIfPresent) add("XX");
  if (op.condition == Condition::kIfVersion) add("IFVERSION", op.if_version);
  if (op.ttl_ms != 0) add("PX", op.ttl_ms);
  if (op.once != 0) add("ONCE", spelling.once_client, op.once);
  return arguments;
}

Operation Interpret(Operation op, std::string_view reply, bool plain) {
  RespValue value;
  const RespRead read = ReadResp(reply, value);
  if (read.status != RespRead::Status::kComplete || read.size != reply.size()) {
    op.outcome = Outcome::kMalformed;
  } else if (value.type == Type::kError) {
    op.outcome = InterpretError(value.text, plain, op);
  } else {
    op.outcome = InterpretResult(value, op);
  }
  return op;
}

}  // namespace gimbal::check
