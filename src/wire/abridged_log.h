#pragma once

// A handover's messages leave out the entries that their receiver has. Logs are longest when links
// are full, and sending them whole would then make more of the trouble that it is to cure.
//
// Two logs that have entries of one epoch agree up to the earlier of their last such entries. Only
// the saving rests on that: a digest shows whether the receiver has put back what was left out.

#include <vector>

#include "wire/log_messages.h"

namespace gimbal {

// Of its newest entry, sent or omitted, or else its commit point.
Version LastOf(const LogTail& tail);

// What a member with these tails tells the others.
Holdings HoldingsOf(const std::vector<LogTail>& tails);

// Leaves out what the receiver can put back.
void Abridge(std::vector<LogTail>& tails, const Holdings& receivers);
// The same for the answer to a seal. A log that ends no later than the receiver's will not be
// chosen, so it keeps no entry at all.
void AbridgeAnswer(std::vector<LogTail>& tails, const Holdings& receivers);

// Puts back from the receiver's own tails what it can.
void Restore(std::vector<LogTail>& tails, const std::vector<LogTail>& own);
bool AreWhole(const std::vector<LogTail>& tails);

}  // namespace gimbal
