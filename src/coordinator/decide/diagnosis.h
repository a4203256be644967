#pragma once

// What is wrong with a tablet's membership.

#include <string>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// Why the tablet needs other members; empty if it does not, or if none could help.
std::string Diagnose(const Context& context, const Tablet& tablet);
// As owner, it might find nobody to ask for an earlier epoch's log, or for the older records.
bool IsCutOffFromThePast(const Context& context, const Tablet& tablet, NodeId node);
// A proposal that should have started by now.
bool IsOverdue(const Context& context, const Tablet& tablet);

}  // namespace gimbal::coordination
