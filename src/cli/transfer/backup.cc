#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"

namespace gimbal {
namespace {

struct Flags : TransferFlags {
  std::string file;
};

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_option("file", flags->file, "The backup file to write.")->required();
  flags->AddTo(app);
  flags->AddMaxRate(app);
  app.footer(
      "The cluster keeps serving meanwhile. Each key is saved as it was at some moment during\n"
      "the backup, so the file is not a snapshot of a single moment.\n\n"
      "Example:\n"
      "  gimbal backup monday.gimbal --servers 127.0.0.1:7000");
  return [flags] {
    return flags->Run("Saved", [&](const auto& options) { return Backup(options, flags->file); });
  };
}

const Subcommand kBackup("backup", "Copy every key to a file", Define);

}  // namespace
}  // namespace gimbal
