#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "base/slot.h"
#include "command/reply.h"
#include "command/scan_options.h"

namespace gimbal {

// (slot << 32 | the hash to go on from), which is the same on every server.
using ScanPlace = uint64_t;

constexpr ScanPlace StartOfSlot(size_t slot) { return ScanPlace{slot} << 32; }
constexpr size_t SlotAt(ScanPlace place) { return place >> 32; }
inline constexpr ScanPlace kEndOfScan = StartOfSlot(kSlotCount);

// The cursor of CLUSTERSCAN is "order-{tag}-hash", or "0" at either end. Its hash tag lets any
// client route it like a key.
std::string ClusterCursor(ScanPlace place);

struct ClusterScanArguments {
  ScanOptions options;
  ScanPlace place = 0;
  // Of the whole scan.
  Slot last = kAllSlots.last;
  // If set, the reply has no keys and this cursor, so any node can give it.
  std::optional<ScanPlace> jump_to;

  // Returns nothing, having written the error, if they are wrong.
  static std::optional<ClusterScanArguments> Of(Args args, Reply& reply);
};

}  // namespace gimbal
