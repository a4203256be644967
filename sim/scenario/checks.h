#pragma once

// What every kind of case demands of a cluster. Each throws Failure.

#include <string_view>

#include "sim/scenario/scenario.h"

namespace gimbal::sim {

inline constexpr Duration kRecoveryBound = 2s;

// Runs until `deadline`. In the last stretch before it, every tablet must answer a read and commit
// a write: service that came back earlier and lapsed again does not count.
void ExpectServiceBy(Scenario& scenario, Instant deadline);

// Runs on for a while, in which no slot may keep changing its members.
void ExpectNoFlapping(Scenario& scenario);

// So far clients have seen nothing but answers and redirects.
void ExpectNoErrorsYet(Scenario& scenario);

void ExpectMark(const Scenario& scenario, std::string_view mark);

// Whether the run cut off so many copies at once that CLUSTERDOWN was a right answer.
enum class Losses : uint8_t { kTolerable, kBeyondPromise };

// Ends every fault and reads every key back. Then the history must keep every promise, the cluster
// must be healthy, each tablet's copies must be identical, and no other copy may be left.
Tally Conclude(Scenario& scenario, Losses losses = Losses::kTolerable);

}  // namespace gimbal::sim
