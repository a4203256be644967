#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/subcommand.h"

namespace gimbal {
namespace {

struct Flags : AdminFlags {
  SlotRange slots;
};

std::string Describe(const Json& result) {
  if (result["slots"].empty()) return "None of those slots is unavailable: nothing has changed.";
  std::string text = "These slots go on with what has survived:";
  for (const Json& slots : result["slots"]) text += " " + ShowSlots(slots);
  return text;
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddSlotsArgument(app, flags->slots,
                   "The range of slots. Only the unavailable tablets in it are affected.")
      ->required();
  flags->AddTo(app);
  app.footer(
      "Slots that have lost all three copies answer CLUSTERDOWN, and wait for a copy to return.\n"
      "This command gives those copies up for good, so keys may vanish or go back to older\n"
      "values. If the servers have disks, try `gimbal recover` first.\n\n"
      "Example:\n"
      "  gimbal accept-loss 0-16383");
  return [flags] {
    const Json request = Json::object({{"slots", flags->slots}});
    return flags->Print(flags->Client().Post("/v1/accept-loss", request), Describe);
  };
}

const Subcommand kAcceptLoss("accept-loss", "Let slots that lost every copy serve again", Define);

}  // namespace
}  // namespace gimbal
