#pragma once

// A stock client sweeps the cluster by sending SCAN or FLUSHALL to each primary of its map, one
// after another. A slot that passes from a node which it has yet to ask, to one which it has asked
// or does not know, would be missed. So the first node's address goes on covering that slot. See
// "Sweeps" in docs/architecture.md.

#include <array>
#include <compare>
#include <cstdint>
#include <string>

#include "base/fields.h"
#include "base/slot_set.h"
#include "base/time.h"

namespace gimbal {

enum class Sweep : uint8_t { kScan, kFlush };
inline constexpr std::array kSweeps{Sweep::kScan, Sweep::kFlush};

// The longest that a client may rest between loading its map and a sweep's first request, or
// between two of those requests.
inline constexpr Duration kSweepRestMax = 1h;

template <typename T>
struct BySweep {
  T scan{};
  T flush{};
  GIMBAL_FIELDS(scan, flush)

  T& operator[](Sweep sweep) { return sweep == Sweep::kScan ? scan : flush; }
  const T& operator[](Sweep sweep) const { return sweep == Sweep::kScan ? scan : flush; }
  bool operator==(const BySweep&) const = default;
};

// What clients know a node by. It outlasts the process that listens there.
struct ClientAddress {
  std::string host;
  uint16_t port = 0;
  GIMBAL_FIELDS(host, port)

  auto operator<=>(const ClientAddress&) const = default;
};

// The slots that an address was lately the primary of, and that a sweep may still look for there.
struct Coverage {
  ClientAddress address;
  BySweep<SlotSet> slots;
  GIMBAL_FIELDS(address, slots)
};

}  // namespace gimbal
