#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"

namespace gimbal {
namespace {

Action Define(CLI::App& app) {
  auto flags = std::make_shared<TransferFlags>();
  app.add_flag("--yes")->description("Confirm that you want to delete every key.")->required();
  flags->AddTo(app);
  app.footer(
      "Unlike FLUSHALL, this command takes as long as it needs, and does not miss slots that\n"
      "move while it runs. The cluster keeps serving. A key that is written meanwhile may or\n"
      "may not be deleted.\n\n"
      "Example:\n"
      "  gimbal flush --yes --servers 127.0.0.1:7000");
  return [flags] { return flags->Run("Deleted", transfer::Flush); };
}

const Subcommand kFlush("flush", "Delete every key", Define);

}  // namespace
}  // namespace gimbal
