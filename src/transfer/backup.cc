#include "transfer/backup_file.h"
#include "transfer/snapshots.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {

absl::StatusOr<Tally> Backup(const Options& options, const std::filesystem::path& file) {
  return WriteBackup(file, [&](BackupWriter& writer) {
    const auto save = [&](std::span<const std::string_view> runs) { return writer.AddSlot(runs); };
    return ReadSnapshots(options, SlotsIn(kAllSlots), file, save).status();
  });
}

}  // namespace gimbal::transfer
