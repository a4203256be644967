#pragma once

// Finds the keys in which a cluster differs from its source. The two are read at different times,
// so a key that is written or expires meanwhile may be among them.

#include "transfer/redis/source_reader.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {

struct Difference {
  std::string key;
  bool may_have_expired = false;
};
using Differences = absl::StatusOr<std::vector<Difference>>;

// Those that the cluster has in these slots, and the source lacks or has otherwise.
Differences FindWrongKeys(const Options& cluster, SlotRange slots, SourceReader& source);

// Those of these keys that the cluster lacks.
Differences FindMissingKeys(const Options& cluster, std::vector<std::string> keys,
                            SourceReader& source);

}  // namespace gimbal::transfer
