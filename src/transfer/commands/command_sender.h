#pragma once

#include "transfer/file/file_reader.h"

namespace gimbal::transfer {

// Has the cluster run a file of commands, which has been checked. If one fails, all before it still
// run, and the error says which have.
//
// The commands of a slot keep their order, and go many in a request. Those of different slots run
// side by side, in waves, of which each waits for the one before:
//
// - A command that is not sure to succeed ends its wave.
// - What a command removes may be the only copy of what an earlier one fails to write. So it is
//   held back for the next wave, while the writes of other slots go on.
absl::StatusOr<Tally> SendCommands(const CourierOptions& cluster, Windows& windows,
                                   Progress& progress);

}  // namespace gimbal::transfer
