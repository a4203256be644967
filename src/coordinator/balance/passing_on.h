#pragma once

// How the balancer's goals take a copy off one server, and find it another.

#include <absl/functional/function_ref.h>

#include <optional>
#include <tuple>

#include "coordinator/balance/plan.h"

namespace gimbal::coordination {

// Each search looks at many servers, and a round must not hold up the coordinator's beats.
inline constexpr size_t kSearchesPerRoundMax = 512;

// A step that takes a copy, or the first part of one, off a server that needs the memory.
struct Shedding {
  // A step to the very limit of its taker often stops short, and is called off.
  bool has_slack = false;
  // Of the bytes that the giver must be rid of.
  double bytes_freed = 0;
  Plan::Stock* stock = nullptr;
  SlotRange slots;
  Nodes members;

  bool IsBetterThan(const Shedding& other) const {
    return std::tie(has_slack, bytes_freed) > std::tie(other.has_slack, other.bytes_freed);
  }
};

struct Parting {
  SlotRange slots;
  ServerId taker;
};

// The members with the best servers in place of `leavers`; nothing if there are none that fit.
std::optional<Nodes> Replace(const Plan& plan, const Tablet& tablet, SlotRange slots,
                             const Nodes& leavers);

// A server that limps is among them: slow writes are better than lost ones.
Nodes TakersByRoom(const Plan& plan);
std::optional<Parting> WhatFitsOn(const Plan& plan, const Plan::Stock& stock, ServerId taker,
                                  double level);

// Says how much of a stock fits where.
using FindPart = absl::FunctionRef<std::optional<Parting>(const Plan::Stock&)>;
// The largest step that takes a copy off the giver. A backup's copy goes first, since a new owner
// means redirecting clients. Of each kind, those that an operator has just placed go last.
Shedding ChooseCopyToPassOn(Plan& plan, ServerId giver, FindPart find_part);

}  // namespace gimbal::coordination
