#pragma once

#include <string>

#include "coordinator/watch/reports.h"

namespace gimbal::coordination {

// For an operator: how the servers show that they have seen a map that the store does not have.
// Empty if they do not.
std::string FindAmnesia(const Reports& reports, const ClusterMap& map);

}  // namespace gimbal::coordination
