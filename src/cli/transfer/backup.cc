#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"

namespace gimbal::backup_command {
namespace {

struct Flags : TransferFlags {
  std::string file;
};

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_option("file", flags->file, "Where to write it")->required();
  flags->AddTo(app);
  flags->AddMaxRate(app);
  app.footer(
      "The cluster goes on serving. Each slot is saved as it was at one moment during the backup,\n"
      "so no transaction is split; different slots are of different moments.\n\n"
      "Example:\n  gimbal backup monday.gimbal --servers 127.0.0.1:7000");
  return [flags] {
    return flags->Run("Saved", [&](const auto& options) { return Backup(options, flags->file); });
  };
}

const Subcommand kBackup("backup", "Copy every key to a file", Define);

}  // namespace
}  // namespace gimbal::backup_command
