#pragma once

#include "command/rdb/format.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {

// Like Backup(), but the file is one that Redis or Valkey can start from. The dialect matters only
// if some hash has fields that expire.
absl::StatusOr<Tally> ExportRdb(const Options& options, const std::filesystem::path& file,
                                rdb::Dialect dialect, SlotRange slots);

}  // namespace gimbal::transfer
