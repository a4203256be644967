#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"

namespace gimbal::flush_command {
namespace {

Action Define(CLI::App& app) {
  auto flags = std::make_shared<TransferFlags>();
  // It is off so that no slip deletes every key; give it when that is what you want. No gain was
  // measured, and the journal has no entry for it.
  const auto confirm = [](int64_t count) {
    if (count <= 0) throw CLI::ValidationError("--yes", "it says no, so nothing was deleted");
  };
  app.add_flag_function("--yes", confirm, "Confirm that every key is to go")->required();
  flags->AddTo(app);
  app.footer(
      "Unlike FLUSHALL it takes as long as it needs, and misses no slot that moves meanwhile.\n"
      "The cluster goes on serving; a key that is written meanwhile may stay or go.\n\n"
      "Example:\n  gimbal flush --yes --servers 127.0.0.1:7000");
  return [flags] { return flags->Run("Deleted", transfer::Flush); };
}

const Subcommand kFlush("flush", "Delete every key", Define);

}  // namespace
}  // namespace gimbal::flush_command
