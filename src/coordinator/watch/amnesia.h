#pragma once

#include <string>

#include "coordinator/watch/reports.h"

namespace gimbal::coordination {

// For an operator: how the servers show that they have seen a map that the store does not have.
// Empty if they do not.
std::string FindAmnesia(const Reports& reports, const ClusterMap& map);

// Whether the servers bear out that no later map than this one has had any effect, so that it may
// be written back into a store that was emptied. Every server that it has as live must be heard.
bool IsTheNewest(const Reports& reports, const ClusterMap& map);

}  // namespace gimbal::coordination
