#pragma once

// Restarts and maintenance: servers that go away and are expected back, so that stand-ins take
// their seats and nothing is copied. See journal/planned-absences.md.

#include <absl/status/statusor.h>

#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// Returns the servers that the request names. It is refused if a tablet would miss two servers,
// and a restart also if it would take away a machine and leave fewer than three.
absl::StatusOr<std::vector<ServerInfo>> PlanAbsence(const Context& context,
                                                    const AbsenceRequest& request);

// Takes up the restarts that servers announce, and ends the plans whose time is up. Call it before
// the roster drains those servers.
void ReviewPlannedAbsences(const Context& context);

// It is expected back, by plan or because its disk is being loaded, so its tablets may go without
// its copy.
bool IsExcused(const Context& context, ServerId id);

}  // namespace gimbal::coordination
