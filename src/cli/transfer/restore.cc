#include "cli/flags.h"
#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"

namespace gimbal::restore_command {
namespace {

struct Flags : TransferFlags {
  transfer::RestoreOrder order;
};

void AddFlagsForALoss(CLI::App& app, Flags& flags) {
  const auto parse = [&flags](const std::vector<std::string>& ranges) {
    flags.order.slots.reset();
    for (const std::string& range : ranges) {
      for (const Slot slot : ParseSlotsFlag(range).Each()) flags.order.slots.set(slot);
    }
  };
  app.add_option_function<std::vector<std::string>>("--slots", parse,
                                                    "Restore only these slots [all]")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("FIRST-LAST,...");
  // It spares what was written after the backup. It is off because versions of different clusters
  // cannot be compared; turn it on to mend the slots of an accepted loss. No gain was measured. See
  // journal/bugs/bug-restore-kept-values-older-than-the-backup.md.
  app.add_flag_callback(
         "--keep-newer", [&flags] { flags.options.keep = transfer::Keep::kNewer; },
         "Leave keys that were written after the backup, which must be of this cluster")
      ->needs("--slots")
      ->excludes("--keep-existing");
  // It lets a salvage be restored alone. It is off because a backup that is restored afterwards
  // cannot mend what the salvage lacks; turn it on if there is no backup, or none is wanted. See
  // journal/bugs/bug-a-salvage-can-hide-a-better-backup.md.
  app.add_flag("--no-backup", flags.order.has_no_backup, "Restore a salvage without a backup");
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_option("file", flags->order.files,
                 "From `gimbal backup`, of a cluster of any size; or several, with --keep-newer")
      ->required();
  flags->AddKeepExisting(app);
  AddFlagsForALoss(app, *flags);
  flags->AddTo(app);
  flags->AddMaxRate(app);
  app.footer(
      "The file is checked first. Its keys then replace those in the cluster, with new versions;\n"
      "other keys stay. It is safe to run again after a failure. Keys that were deleted since the\n"
      "backup come back, so after `gimbal accept-loss` give --keep-newer and the lost --slots.\n"
      "Name its salvage and the backup together: each key comes from the file that has it "
      "newest.\n\n"
      "Example:\n  gimbal restore monday.gimbal --servers 127.0.0.1:7000");
  return [flags] {
    if (flags->order.files.size() > 1 && flags->options.keep != transfer::Keep::kNewer) {
      return absl::InvalidArgumentError(
          "several files need --keep-newer, and must all be of this cluster");
    }
    return flags->Run("Restored",
                      [&](const auto& options) { return Restore(options, flags->order); });
  };
}

const Subcommand kRestore("restore", "Load a backup into a running cluster", Define);

}  // namespace
}  // namespace gimbal::restore_command
