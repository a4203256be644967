#pragma once

// When `gimbal recover` may go on from the cuts, and when it takes `gimbal accept-loss`.

#include <absl/status/status.h>

#include <span>
#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// The survey's cuts, and what each of them loses.
std::vector<Cut> MeasuredCutsOf(const Context& context, const Tablet& tablet);

// The cuts lose no more than the last moments before a crash, as far as the servers that are here
// can show.
absl::Status CheckDisksSuffice(const Context& context, const Tablet& tablet,
                               std::span<const Cut> cuts);

// No server is away whose disk may go further than the cuts.
absl::Status CheckHoldersAreBack(const Context& context, const Tablet& tablet,
                                 std::span<const Cut> cuts);

// Nothing is known of a disk until it has been loaded.
absl::Status CheckNobodyIsLoading(const Context& context);

// Every server is heard, or known to be down.
absl::Status CheckNobodyIsInDoubt(const Context& context);

// `gimbal recover` goes on without a disk that others make up for, or without knowing how much is
// lost, and leaves it to the operator to judge that. This refuses both.
absl::Status CheckNothingIsLeftToJudge(const Context& context, const Tablet& tablet,
                                       std::span<const Cut> cuts);

}  // namespace gimbal::coordination
