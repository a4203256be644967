#pragma once

// How the balancer's goals take a copy off one server, and find it another.

#include <optional>
#include <string_view>

#include "coordinator/balance/plan.h"

namespace gimbal::coordination {

// Each search looks at many servers, and a round must not hold up the coordinator's beats.
inline constexpr size_t kSearchesPerRoundMax = 512;

// The members with the best servers in place of `leavers`; nothing if there are none that fit.
std::optional<Nodes> Replace(const Plan& plan, const Tablet& tablet, SlotRange slots,
                             const Nodes& leavers);

// A server that limps is among them: slow writes are better than lost ones.
Nodes TakersByRoom(const Plan& plan);
std::optional<SlotRange> WhatFitsOn(const Plan& plan, const Plan::Stock& stock, ServerId taker,
                                    double level);

// Makes room on the giver by the largest step that takes a copy off it, to the first of `takers`
// that may hold that copy, which gets no fuller than `level`. False if there is no such step.
bool PassACopyOn(Plan& plan, ServerId giver, const Nodes& takers, double level,
                 std::string_view purpose);

}  // namespace gimbal::coordination
