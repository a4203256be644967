#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"

namespace gimbal {
namespace {

struct Flags : TransferFlags {
  std::string file;
};

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_option("file", flags->file,
                 "A file that `gimbal backup` wrote, from a cluster of any size.")
      ->required();
  flags->AddKeepExisting(app);
  flags->AddTo(app);
  flags->AddMaxRate(app);
  app.footer(
      "The whole file is checked first. Its keys then replace those of the same names in the\n"
      "cluster, and get new versions. Other keys are left alone. It is safe to run the command\n"
      "again after a failure.\n\n"
      "Example:\n"
      "  gimbal restore monday.gimbal --servers 127.0.0.1:7000");
  return [flags] {
    return flags->Run("Restored",
                      [&](const auto& options) { return Restore(options, flags->file); });
  };
}

const Subcommand kRestore("restore", "Load a backup into a running cluster", Define);

}  // namespace
}  // namespace gimbal
