#pragma once

#include <map>
#include <optional>
#include <vector>

#include "wire/cluster_map.h"
#include "wire/log_messages.h"

namespace gimbal {

// What each earlier member answered to a proposal's seal.
using SealAnswers = std::map<NodeId, std::vector<LogTail>>;

// Chooses the log that a proposal starts from, or nothing if more answers are needed.
//
// For each slot it walks the history from the newest epoch, and needs one answer from each. A
// member installed in that epoch or a later one has every write that ever committed, and its seal
// stops any more. A member that was never installed proves that the epoch never served and, being
// sealed, never will; then the walk goes on, in a recovery as far as the cut. The tails name the
// promises still to be waited out.
std::optional<std::vector<LogTail>> ChooseLog(const Tablet& proposal, const SealAnswers& answers);

// The last writes that go with the chosen log, from those that the answers came with.
LastWrites ChooseLastWrites(const std::vector<LogTail>& chosen, const SealAnswers& answers,
                            const std::map<NodeId, LastWrites>& told);

}  // namespace gimbal
