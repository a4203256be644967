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
  std::string lost;
  for (const Json& slots : result["slots"]) {
    text += " " + ShowSlots(slots);
    lost += (lost.empty() ? "" : ",") + ShowSlots(slots);
  }
  return text + "\nTo fill them from a backup: gimbal restore FILE --keep-newer --slots " + lost;
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddSlotsArgument(app, flags->slots, "Only unavailable tablets among them are touched")
      ->required();
  flags->AddTo(app);
  app.footer(
      "Slots that have lost all three copies answer CLUSTERDOWN, and wait for one to return.\n"
      "This gives up on those copies for good: keys may vanish, or go back to older values.\n\n"
      "Example:\n  gimbal accept-loss 0-16383");
  return [flags] {
    const Json request = Json::object({{"slots", flags->slots}});
    return flags->Print(flags->Client().Post("/v1/accept-loss", request), Describe);
  };
}

const Subcommand kAcceptLoss("accept-loss", "Let slots that lost every copy serve again", Define);

}  // namespace
}  // namespace gimbal
