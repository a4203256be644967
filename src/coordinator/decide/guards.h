#pragma once

// The rules that every change of a tablet keeps. Policies ask MayChange() before they propose one,
// and Operations::Write() checks all of them again.

#include <string_view>
#include <vector>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// How badly a tablet needs a new epoch. Each level asks for what the one before it does, and more.
enum class Urgency : uint8_t {
  // It cannot serve otherwise. It must have an epoch left.
  kVital,
  // It must also be sound, or the proposal would overtake one that it needs in order to serve.
  kPrompt,
  // It must also be available, or the new members might drop those that a recovery needs.
  kOrdinary,
  // It must also have more epochs left than are kept for repairs.
  kOptional,
};

bool MayChange(const Context& context, const Tablet& tablet, Urgency urgency);

struct Change {
  // They must cover the tablets that they overlap.
  std::vector<Tablet> tablets;
  // Of those that have a new epoch.
  Urgency urgency = Urgency::kOptional;
  // With a cause, the change may take tablets from other operations, which are told the reason.
  Cause cause = Cause::kNone;
  std::string_view reason;
  // Their owners have asked for it, so the tablets may get other roles.
  bool sets_roles = false;
};

// Aborts unless `next`, which is part of that change, may replace the slots it shares with `old`.
void CheckSuccessor(const Context& context, const Change& change, const Tablet& old,
                    const Tablet& next);

}  // namespace gimbal::coordination
