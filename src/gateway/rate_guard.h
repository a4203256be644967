#pragma once

#include <string_view>

#include "command/table.h"

namespace gimbal::gateway {

inline constexpr std::string_view kOverItsRate = "this user has passed its max-rate";

inline constexpr std::string_view kOverloaded = "the gateway is overloaded";

// Charges a request to its user's max-rate, and returns whether that allows it. A command that
// spans slots runs whole or not at all. It counts as one for each key, as it would at the servers.
inline bool MayRunForItsRate(const Route& route, Args args, const ClientState& client,
                             Instant now) {
  if (client.rate_limit == nullptr || !route.slot) return true;
  const size_t commands = route.must_be_split && route.command->split != Split::kNever
                              ? (args.size() - 1) / route.command->keys.step
                              : route.commands;
  return client.rate_limit->Take(commands, client.user->rate_max, now);
}

}  // namespace gimbal::gateway
