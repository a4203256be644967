#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"
#include "transfer/backup_folder.h"

namespace gimbal::backup_command {
namespace {

struct Flags : TransferFlags {
  std::string file;
  std::optional<size_t> parts;
  std::optional<size_t> only_part;
};

absl::StatusOr<transfer::Tally> Save(const Flags& flags, const transfer::Options& options) {
  if (!flags.parts) return Backup(options, flags.file);
  if (flags.only_part > flags.parts)
    return absl::InvalidArgumentError("--only-part is above --parts");
  return BackupToFolder(options, flags.file, *flags.parts, flags.only_part);
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_option("file", flags->file, "Where to write it")->required();
  // It uses a core for each part. It is off because one file is easier to keep; turn it on when the
  // tool's one core is what binds. See journal/bulk-data-by-slots.md.
  app.add_option("--parts", flags->parts, "Write a new folder of this many files, all at once")
      ->check(CLI::Range(size_t{1}, transfer::kBackupPartsMax));
  app.add_option("--only-part", flags->only_part,
                 "Write only this one, and leave the others to other machines")
      ->check(CLI::Range(size_t{1}, transfer::kBackupPartsMax))
      ->needs("--parts");
  flags->AddTo(app);
  flags->AddMaxRate(app);
  app.footer(
      "The cluster goes on serving. Each slot is saved as it was at one moment during the backup,\n"
      "so no transaction is split; different slots are of different moments.\n\n"
      "Example:\n  gimbal backup monday.gimbal --servers 127.0.0.1:7000");
  return [flags] {
    return flags->Run("Saved", [&](const auto& options) { return Save(*flags, options); });
  };
}

const Subcommand kBackup("backup", "Copy every key to a file", Define);

}  // namespace
}  // namespace gimbal::backup_command
