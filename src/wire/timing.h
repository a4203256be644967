#pragma once

// The times that processes must agree on.

#include "base/time.h"

namespace gimbal {

inline constexpr Duration kPingInterval = 50ms;
inline constexpr Duration kSuspicion = 200ms;

// A promise is fresh for its term, which is between these two and grows with the link's round trip.
// The shortest has ended by the time that its holder is suspected, so a failover need not wait.
inline constexpr Duration kPromiseMin = 180ms;
inline constexpr Duration kPromise = 400ms;
// The giver of a promise allows this much longer, which covers clocks whose rates differ by 2%.
inline constexpr Duration kPromiseMargin = 20ms;
// One of a member's promises may be overdue, until it is this old. That outlasts the verdict on a
// silent giver, also on an unsteady network. It is what a tablet waits that loses two members.
inline constexpr Duration kOverduePromise = 900ms;
inline constexpr Duration kOverduePromiseMargin = 50ms;

// A server that is cut off from the coordinators and from most servers stops serving after this
// long. `gimbal accept-loss` waits for that.
inline constexpr Duration kMembershipLease = 5s;

// A wall clock that is this far from the median of its peers' raises an alarm.
inline constexpr Duration kClockSkewAlarm = 1s;

inline constexpr Duration kReportInterval = 100ms;
inline constexpr Duration kLinkReportInterval = 250ms;
inline constexpr Duration kLoadInterval = 1s;
// A move corrects its way by these reports.
inline constexpr Duration kMoveReportInterval = 50ms;

// What a client may spend on one page of a scan, and still have the balancer wait.
inline constexpr Duration kScanPauseMax = 10s;

// How long a repair waits for a member that may come back. A machine that has really gone is
// repaired this much later.
inline constexpr Duration kAbsenteeWait = 3s;

// A request is answered within 2 s, the timeout of some stock clients. The rest is for the tick
// that notices, and for a busy machine.
inline constexpr Duration kHoldMax = 1500ms;

}  // namespace gimbal
