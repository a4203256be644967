#include "command/node/swept_slots.h"

#include <set>

#include "base/marks.h"
#include "command/command.h"

namespace gimbal {
namespace {

uint16_t HashOf(ServerId self, const std::set<ServerId>& primaries) {
  auto hash = static_cast<uint64_t>(self);
  for (const ServerId primary : primaries) {
    hash = ((hash ^ hash >> 29) + static_cast<uint64_t>(primary)) * 0x9e3779b97f4a7c15;
  }
  return static_cast<uint16_t>(hash >> 48);
}

}  // namespace

const SweptSlots::AtAddress& SweptSlots::At(PortOffset port) {
  Cached& cached = by_port_[port];
  if (const MapVersion version = node_.Map().version(); cached.version != version) {
    AtAddress slots = List(port);
    const bool is_same = slots.swept.scan == cached.slots.swept.scan;
    slots.scanned_since = is_same ? cached.slots.scanned_since : version;
    cached = {version, std::move(slots)};
  }
  return cached.slots;
}

// It goes by address and not by server. Even a replica's address may be one that clients know as
// the primary's of an earlier process.
SweptSlots::AtAddress SweptSlots::List(PortOffset port) const {
  const ClusterMap& map = node_.Map();
  const ServerId self = node_.Self().server;
  const ClientAddress address = node_.Server().AddressForClients(port);
  const std::vector<ServerId> primaries = map.Primaries();
  AtAddress slots{.primaries_hash = HashOf(self, {primaries.begin(), primaries.end()})};
  for (size_t i = 0; i < primaries.size(); ++i) {
    const Tablet& tablet = map.tablets()[i];
    const bool is_owner = port == kPrimaryPort && tablet.Owner().server == self;
    const bool is_shown = map.AddressOf(primaries[i]) == address;
    if (is_shown && primaries[i] != self && Planted("sweep.passes_over_a_predecessor")) continue;
    if (is_owner || (is_shown && !Planted("sweep.passes_over_lost_slots"))) {
      slots.own.Add(tablet.slots);
    }
    slots.is_shared |= is_shown && primaries[i] != self;
  }
  if (!Planted("sweep.covers_no_former_slot")) slots.swept = map.CoverageOf(address);
  for (const Sweep sweep : kSweeps) {
    for (const SlotRange range : slots.own.ranges) slots.swept[sweep].Add(range);
  }
  return slots;
}

}  // namespace gimbal
