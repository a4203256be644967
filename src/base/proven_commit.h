#pragma once

#include <algorithm>

#include "base/ids.h"

namespace gimbal {

// A commit point: every member of its epoch has the log up to there, so any copy of that epoch may
// be taken to it. An entry's own version need not be one, even if the entry has committed: a later
// epoch may have inherited it from the only member that had it.
class ProvenCommit {
 public:
  constexpr ProvenCommit() = default;

  // Where an entry is known to have committed by `epoch`, which has started.
  static constexpr ProvenCommit OfEntry(Version entry, Epoch epoch) {
    return ProvenCommit(std::max(entry, StartOf(epoch)));
  }
  // For what is one by definition: a replica's or a log's commit, a copy's `since`, or a cut.
  // Never for the version of an entry or a record.
  static constexpr ProvenCommit OfLog(Version commit) { return ProvenCommit(commit); }

  constexpr Version version() const { return version_; }

 private:
  constexpr explicit ProvenCommit(Version version) : version_(version) {}

  Version version_{};
};

}  // namespace gimbal
