#pragma once

#include <array>
#include <string_view>

namespace gimbal {

// How SLOTSNAPSHOT's reply begins, for each SnapshotStep::Outcome.
inline constexpr std::array<std::string_view, 5> kSnapshotOutcomes = {"MORE", "LAST", "GONE",
                                                                      "NOROOM", "FILLING"};

}  // namespace gimbal
