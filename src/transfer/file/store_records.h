#pragma once

#include "transfer/file/file_reader.h"

namespace gimbal::transfer {

// For a file whose items are records, after Windows::Check().
absl::StatusOr<Tally> StoreRecords(const Options& options, Windows& windows, Progress& progress);

}  // namespace gimbal::transfer
