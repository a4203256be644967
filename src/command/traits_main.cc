// Prints src/client/command_traits.inc.

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "command/table.h"

namespace gimbal {
namespace {

std::string_view ClientsKindOf(const Command& command) {
  if (command.routing == Routing::kOwnConnection) return "kOfAConnection";
  if (command.routing == Routing::kScan) return "kScan";
  if (command.routing == Routing::kCountKeys) return "kCountKeys";
  if (command.routing == Routing::kFlush) return "kFlush";
  if (command.routing == Routing::kWaitAof) return "kWaitAof";
  if (command.routing == Routing::kOwner) return "kReadAtOwner";
  if (command.on_slot == nullptr) return "kKeyless";
  // What a transaction does is known only from its words.
  if (command.needs == Rights::kReadWrite || command.carries > Carries::kScript) return "kWrite";
  return command.access == Access::kRead ? "kRead" : "kReadAtOwner";
}

}  // namespace
}  // namespace gimbal

int main() {
  using gimbal::Command;
  std::map<std::string_view, const Command*> commands;
  for (const gimbal::CommandGroup& group : gimbal::CommandTable()) {
    for (const Command& command : group.commands) {
      if (!command.IsSubcommand()) commands[command.name] = &command;
    }
  }
  fmt::print(
      "// Generated from src/command/table.cc by `build/command_traits > "
      "src/client/command_traits.inc`.\n");
  for (const auto& [name, command] : commands) {
    const bool may_lack_keys = command->on_slot != nullptr && command->on_node != nullptr;
    fmt::print("{{\"{}\", {{{}, {}, {}, {}}}}},\n", name, gimbal::ClientsKindOf(*command),
               std::max(command->keys.first, 1), may_lack_keys ? command->keys.count_at : 0,
               command->may_only_remove);
  }
}
