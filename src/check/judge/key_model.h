#pragma once

// The specification: what a single copy of one key would do.

#include <optional>

#include "check/operation.h"

namespace gimbal::check {

struct KeyState {
  ValueId value = kAbsent;
  // Plain commands do not reveal the versions that they give, so this is a lower bound on the
  // highest version that the key ever had, unless `version_exact`.
  uint64_t version = 0;
  bool version_exact = false;
  Instant may_expire = Instant::max();
  Instant must_expire = Instant::max();

  bool operator==(const KeyState&) const = default;
};

struct KeyModel {
  // The state after `op`, or nothing if its answer is impossible here. For an operation whose
  // outcome is unknown: the state if it takes effect here, or nothing if it cannot.
  std::optional<KeyState> Step(KeyState state, const Operation& op) const;

  // Unlike a deletion, an expiry need not take a version: the next write may log both at once.
  static KeyState Expired(const KeyState& state) { return {.version = state.version}; }

  Duration expiry_slack{0};
  // False to learn whether a history's values make sense even though its versions do not.
  bool versions = true;

 private:
  bool ShowVersion(KeyState& state, uint64_t version) const;
  bool ConditionHolds(KeyState& state, const Operation& op) const;
  bool ConditionFails(KeyState& state, const Operation& op) const;
  std::optional<KeyState> Write(const KeyState& state, const Operation& op) const;
};

}  // namespace gimbal::check
