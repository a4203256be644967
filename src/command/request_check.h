#pragma once

// The one check that a request passes before it runs, however it has come: its name and arity, its
// caller's rights, and its keys. Those that it carries pass the same one.

#include "command/command.h"

namespace gimbal {

// Who has sent a request.
struct Caller {
  Rights rights = Rights::kReadWrite;
  // Null if there are no users.
  const User* user = nullptr;
  bool scripts_are_off = false;
  bool may_span_slots = false;
  // For matching its keys against the user's patterns.
  WorkMeter* meter = nullptr;

  bool IsConfined() const { return user != nullptr && user->IsConfined(); }
};

// If one of these two refuses, the route has no command and the error has been written.

// For a confined user it sets `work`, to an estimate of the matching.
Route CheckRequest(Args args, Caller caller, Reply& reply, Duration& work);
// For the request that another server has made of a transaction. That server may be of another
// version, and have other commands or flags.
Route CheckRelayedExec(const Command& exec, Args args, Slot slot, const Caller& caller,
                       Reply& reply);

// `cost_max_ms` is as in Route.
Duration WorkMax(uint8_t cost_max_ms);
void ReplyTooMuchWork(uint8_t cost_max_ms, Reply& reply);

}  // namespace gimbal
