#pragma once

#include <absl/status/statusor.h>

#include <bitset>
#include <map>
#include <vector>

#include "base/slot.h"
#include "tools/transfer/cluster/link.h"

namespace gimbal::transfer {

using SlotSet = std::bitset<kSlotCount>;

// The slots of each primary. A Redis that is not in a cluster has them all.
using Layout = std::map<Endpoint, SlotSet>;

// Every node that the answer names, replicas included, is added to `nodes` unless it is there.
absl::StatusOr<Layout> AskForLayout(Link& link, std::vector<Endpoint>* nodes = nullptr);

// Asks each of `nodes` until one answers, and adds to them. The next call begins with another.
absl::StatusOr<Layout> AskAnyForLayout(std::vector<Endpoint>& nodes, const client::Login& login);

}  // namespace gimbal::transfer
