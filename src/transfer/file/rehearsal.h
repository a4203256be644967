#pragma once

#include "transfer/cluster/record_sink.h"

namespace gimbal::transfer {

// Runs the commands that wait in the sink, slot by slot, on copies of the cluster's keys. If any
// would fail, it returns kAborted with the first such line. It blames no command whose keys it does
// not know: after a script, a random pick, or a change to a value that is too large to fetch.
//
// With `all_ran_alone`, each command is known to succeed where its keys are absent.
absl::Status Rehearse(const CourierOptions& cluster, RecordSink& sink, bool all_ran_alone);

}  // namespace gimbal::transfer
