#pragma once

// The times that processes must agree on.

#include "base/time.h"

namespace gimbal {

inline constexpr Duration kPingInterval = 50ms;
inline constexpr Duration kSuspicion = 200ms;

// Twice the suspicion, so that the survivors' reads do not lapse before a failover.
inline constexpr Duration kPromise = 400ms;
// The giver of a promise allows this much longer, which covers clocks whose rates differ by 2%.
inline constexpr Duration kPromiseMargin = 20ms;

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
