#pragma once

#include <string>

#include "coordinator/watch/reports.h"

namespace gimbal::coordination {

// The reports that show a map to be the newest must have been made after the term began, and after
// the last map that any other coordinator sent has arrived.
inline constexpr Duration kMapIsBorneOutAfter = 500ms;

// It, or its disk, has had a map that is neither this one nor an ancestor of it.
bool IsAheadOf(const Reports::Server& server, const ClusterMap& map);

// For an operator: how the servers show that they have seen a map that the store does not have.
// Empty if they do not.
std::string FindAmnesia(const Reports& reports, const ClusterMap& map);

// For an operator whose etcd has been restored: that enough servers are unaccounted for to serve a
// tablet under the old one. Empty if there are not.
std::string FindAnotherSide(const Reports& reports, const ClusterMap& map);

// Servers run, but none that the map lists has ever been heard: the whole cluster is being started,
// or cloned. It is false again once the map has them all as unproven.
bool HasOnlyNewProcesses(const Reports& reports, const ClusterMap& map);

// Whether its own servers bear out that no later map has had any effect. Every server that it has
// as live must be heard.
bool IsBorneOut(const Reports& reports, const ClusterMap& map);
// Nor has any other server seen one, so it may be written back into a store that was emptied.
bool IsTheNewest(const Reports& reports, const ClusterMap& map);

}  // namespace gimbal::coordination
