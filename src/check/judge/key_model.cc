#include "check/judge/key_model.h"

namespace gimbal::check {

bool KeyModel::ShowVersion(KeyState& state, uint64_t version) const {
  if (state.value == kAbsent) return false;
  if (!versions) return true;
  if (state.version_exact ? version != state.version : version < state.version) return false;
  state.version = version;
  state.version_exact = true;
  return true;
}

bool KeyModel::ConditionHolds(KeyState& state, const Operation& op) const {
  if (op.condition == Condition::kIfVersion) return ShowVersion(state, op.if_version);
  if (op.condition == Condition::kIfAbsent) return state.value == kAbsent;
  if (op.condition == Condition::kIfPresent || op.IsDelete()) return state.value != kAbsent;
  return true;
}

bool KeyModel::ConditionFails(KeyState& state, const Operation& op) const {
  if (op.version != 0) {
    return (!versions || op.version != op.if_version) && ShowVersion(state, op.version);
  }
  return (state.value != kAbsent) == (op.condition == Condition::kIfAbsent);
}

std::optional<KeyState> KeyModel::Write(const KeyState& state, const Operation& op) const {
  KeyState next{.version = state.version + 1};
  if (op.verb == Verb::kIncr) {
    next = {state.value + 1, next.version, false, state.may_expire, state.must_expire};
    if (op.Answered() && op.value != next.value) return std::nullopt;
  }
  if (op.IsPut()) next.value = op.value;
  if (op.ttl_ms != 0) {
    const std::chrono::milliseconds ttl(op.ttl_ms);
    next.may_expire = op.invoked + ttl - expiry_slack;
    if (op.Answered()) next.must_expire = op.completed + ttl + expiry_slack;
  }
  if (!versions) {
    next.version = 0;
  } else if (op.version != 0) {
    if (op.version < next.version) return std::nullopt;
    next.version = op.version;
    next.version_exact = next.value != kAbsent;
  }
  return next;
}

std::optional<KeyState> KeyModel::Step(KeyState state, const Operation& op) const {
  if (op.invoked > state.must_expire) state = Expired(state);
  if (op.IsRead()) {
    if (op.value != state.value) return std::nullopt;
    if (op.version != 0 && !ShowVersion(state, op.version)) return std::nullopt;
    return state;
  }
  if (op.outcome == Outcome::kNoEffect) {
    return ConditionFails(state, op) ? std::optional(state) : std::nullopt;
  }
  return ConditionHolds(state, op) ? Write(state, op) : std::nullopt;
}

}  // namespace gimbal::check
