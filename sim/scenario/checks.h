#pragma once

// What every kind of case demands of a cluster. Each throws Failure.

#include <span>
#include <string_view>

#include "sim/scenario/ballast.h"
#include "sim/scenario/scenario.h"

namespace gimbal::sim {

inline constexpr Duration kRecoveryBound = 2s;

// Runs until `deadline`. In the last stretch before it, every tablet must answer a read and commit
// a write: service that came back earlier and lapsed again does not count. With `ballast`,
// memory may be short: the write may be refused if a member is rightly full, but the tablet must
// also read some of the stored keys together, and delete one.
void ExpectServiceBy(Scenario& scenario, Instant deadline, Ballast* ballast = nullptr);

// Runs on for a while, in which no slot may keep changing its members.
void ExpectNoFlapping(Scenario& scenario, Ballast* ballast = nullptr);

void ExpectWithinBudgets(Scenario& scenario);

// Of every kind, with the tombstones that it keeps.
std::string RecordsIn(const SlotStore& store);

// So far clients have seen nothing but answers and redirects.
void ExpectNoErrorsYet(Scenario& scenario);

void ExpectMark(const Scenario& scenario, std::string_view mark);

// Whether the run cut off so many copies at once that CLUSTERDOWN was a right answer.
enum class Losses : uint8_t { kTolerable, kBeyondPromise };

// Judges the workload's history so far.
void ExpectPromisesKept(Scenario& scenario, Losses losses, bool ends_with_read_back = true);

struct Stretch {
  Instant from;
  Instant to;
};

// Every request of the workload that got CLUSTERDOWN was waiting at some time in one of these.
void ExpectClusterDownOnlyIn(Scenario& scenario, std::span<const Stretch> stretches);

// Ends every fault and reads every key back. Then the history must keep every promise, the cluster
// must be healthy, each tablet's copies must be identical, and no other copy may be left.
Tally Conclude(Scenario& scenario, Losses losses = Losses::kTolerable);

}  // namespace gimbal::sim
