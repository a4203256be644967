#pragma once

// The times that processes must agree on. Together they let a failover end within 2 s: a server is
// found silent, the coordinator declares it down, and its leases run out. A constant that only one
// class depends on is at the top of that class's file.

#include "base/time.h"

namespace gimbal {

// How often a shard pings each peer. Every answer renews the leases, so several may be lost before
// a lease runs out.
inline constexpr Duration kPingInterval = 50ms;
// A peer that has answered no ping for this long is reported as silent. It is four pings, so that
// one lost message accuses nobody.
inline constexpr Duration kSuspicion = 200ms;

// How long a lease lasts. It is twice kSuspicion, so that the surviving members' reads do not stop
// before a failover begins.
inline constexpr Duration kLease = 400ms;
// The giver of a lease allows this much longer, which covers clocks whose rates differ by 2%.
inline constexpr Duration kLeaseMargin = 20ms;
static_assert(kLease >= 2 * kSuspicion && kLeaseMargin >= kLease / 50);

// How often a shard reports to the coordinators. The next two are multiples of it, so it decides
// how soon a crash is noticed.
inline constexpr Duration kReportInterval = 100ms;
// A shard is late when one of its reports is missing, and the next is due.
inline constexpr Duration kLate = 2 * kReportInterval;
// A shard is unheard when two of its reports in a row are missing, and the third is due.
inline constexpr Duration kUnheard = 3 * kReportInterval;
// How often a shard reports on its links: twice in each period in which its speed is judged.
inline constexpr Duration kLinkReportInterval = 250ms;
// How often an owner reports each slot's load. These reports are large, and serve only to plan
// moves.
inline constexpr Duration kLoadInterval = 1s;
// How often a shard reports latencies during a move. The coordinator corrects the move's way by
// these reports.
inline constexpr Duration kMoveReportInterval = 50ms;

// How often the active coordinator renews the head key in etcd, to show the standbys that it runs.
inline constexpr Duration kBeatInterval = 100ms;
// A standby takes over after five missed beats. That also gives a new coordinator time to hear the
// servers before it judges them.
inline constexpr Duration kTakeOverAfter = 5 * kBeatInterval;
static_assert(kTakeOverAfter > kUnheard);

// How long a repair waits for a member that may come back. A machine that has really gone is
// repaired this much later.
inline constexpr Duration kAbsentMemberWait = 3s;

// The longest that a request is held. It must be answered within 2 s, the timeout of some stock
// clients, and the difference allows for a late tick and a busy machine.
inline constexpr Duration kHoldMax = 1500ms;

}  // namespace gimbal
