#pragma once

// A slot's keys as a client would see them, to compare with copies that are made from the feed.

#include <map>
#include <string>

#include "gimbal/changes.h"
#include "sim/cluster/cluster.h"

namespace gimbal::sim {

struct PlainValue {
  client::Change::Type type{};
  uint64_t version = 0;
  WallMs expires_at = 0;
  std::string string;
  // Each name's value and order, as in collection::Element.
  std::map<std::string, std::pair<std::string, uint64_t>> elements;

  bool operator==(const PlainValue&) const = default;
};
using PlainSlot = std::map<std::string, PlainValue, std::less<>>;

// From the owner's store, by the collections' own trees. The owner must be running and complete.
PlainSlot PlainSlotAt(Cluster& cluster, Slot slot);

// As gimbal/changes.h tells users to.
void ApplyBatch(const client::ChangeBatch& batch, PlainSlot& slot);

}  // namespace gimbal::sim
