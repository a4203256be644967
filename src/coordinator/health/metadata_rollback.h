#pragma once

#include <string>

#include "coordinator/health/reports.h"

namespace gimbal::coordination {

// Describes, for an operator, how the servers show that they have seen a map that etcd does not
// have. Returns an empty string if they do not.
std::string FindMetadataRollback(const Reports& reports, const ClusterMap& map);

}  // namespace gimbal::coordination
