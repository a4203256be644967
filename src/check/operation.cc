#include "check/operation.h"

#include <fmt/format.h>

#include <array>

namespace gimbal::check {
namespace {

std::string DescribeRequest(const Operation& op) {
  std::string text(NameOf(op.verb));
  if (op.IsPut()) text += fmt::format(" v{}", op.value);
  if (op.condition == Condition::kIfAbsent) text += " NX";
  if (op.condition == Condition::kIfPresent) text += " XX";
  if (op.condition == Condition::kIfVersion) text += fmt::format(" IFVERSION {}", op.if_version);
  if (op.ttl_ms != 0) text += fmt::format(" PX {}", op.ttl_ms);
  if (op.once != 0) text += fmt::format(" ONCE {}", op.once);
  if (op.form == Form::kHash) text += " (as a hash)";
  if (op.form == Form::kLargeHash) text += " (as a large hash)";
  if (op.form == Form::kSortedSet) text += " (as a sorted set)";
  if (op.form == Form::kList) text += " (as a list)";
  if (op.form == Form::kSet) text += " (as a set)";
  if (op.form == Form::kTransaction) text += " (in MULTI)";
  if (op.form == Form::kWatched) text += " (after WATCH)";
  if (op.connection != 0) text += fmt::format(" (connection {}, #{})", op.connection, op.position);
  if (op.read_back) text += " (read-back)";
  return text;
}

std::string DescribeResult(const Operation& op) {
  std::string text(NameOf(op.outcome));
  if (op.outcome == Outcome::kOk && (op.IsRead() || op.verb == Verb::kIncr)) {
    text = op.value == kAbsent ? "nil" : fmt::format("v{}", op.value);
  }
  if (op.version != 0) text += fmt::format(", version {}", op.version);
  return text;
}

std::string DescribeEndpoint(EndpointId id) {
  if (id >> 32 == 0) return fmt::to_string(id);
  const auto octet = [&](int index) { return id >> (40 - 8 * index) & 0xFF; };
  return fmt::format("{}.{}.{}.{}:{}", octet(0), octet(1), octet(2), octet(3), id & 0xFFFF);
}

}  // namespace

std::string_view NameOf(Verb verb) {
  static constexpr std::array kNames = {"GET",  "GETV", "MGET", "SET", "SETV",
                                        "MSET", "DEL",  "DELV", "INCR"};
  return kNames.at(static_cast<size_t>(verb));
}

std::string_view NameOf(Outcome outcome) {
  static constexpr std::array<std::string_view, kOutcomeCount> kNames = {
      "ok",      "no_effect", "moved",     "tryagain", "clusterdown", "refused",
      "aborted", "not_sent",  "uncertain", "no_reply", "torn",        "malformed"};
  return kNames.at(static_cast<size_t>(outcome));
}

std::string Describe(const Operation& op, Instant origin) {
  return fmt::format("{:.6f} to {:.6f} s at {}: {} -> {}", Seconds(op.invoked - origin),
                     Seconds(op.completed - origin), DescribeEndpoint(op.endpoint),
                     DescribeRequest(op), DescribeResult(op));
}

}  // namespace gimbal::check
