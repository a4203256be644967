#pragma once

// Restarts and maintenance: servers that go away and are expected back, so that stand-ins take
// their seats and nothing is copied. See journal/planned-absences.md.

#include <absl/status/statusor.h>

#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// Returns the servers that the request names. It is refused if a tablet would miss two of them.
absl::StatusOr<std::vector<ServerInfo>> PlanAbsence(const Context& context,
                                                    const AbsenceRequest& request);

// Takes up the restarts that servers announce, and ends the plans whose time is up. Call it before
// the roster drains those servers.
void ReviewPlannedAbsences(const Context& context);

// The new process of a server that is being restarted, if that reports and is not admitted yet.
const Reports::Server* FindSuccessor(const Context& context, const ServerInfo& server);
// Each of its shards has loaded the exact last state of `earlier`, which has thus stopped for good.
bool IsHeirOf(const Reports::Server& server, ServerId earlier);

// Another process says that it is loading this one's disk, and has not taken too long.
bool IsBeingReloaded(const Context& context, ServerId id);

// It is expected back, by plan or because its disk is being loaded, so its tablets may go without
// its copy.
bool IsExcused(const Context& context, ServerId id);

}  // namespace gimbal::coordination
