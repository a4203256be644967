#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"

namespace gimbal {
namespace {

struct Flags : TransferFlags {
  std::string file;
};

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_option("file", flags->file, "From `gimbal backup`, of a cluster of any size")->required();
  flags->AddKeepExisting(app);
  flags->AddTo(app);
  flags->AddMaxRate(app);
  app.footer(
      "The file is checked first. Its keys then replace those in the cluster, with new versions;\n"
      "other keys stay. It is safe to run again after a failure.\n\n"
      "Example:\n  gimbal restore monday.gimbal --servers 127.0.0.1:7000");
  return [flags] {
    return flags->Run("Restored",
                      [&](const auto& options) { return Restore(options, flags->file); });
  };
}

const Subcommand kRestore("restore", "Load a backup into a running cluster", Define);

}  // namespace
}  // namespace gimbal
