#include <gtest/gtest.h>

#include <string>

#include "client/command_kinds.h"
#include "command/table.h"

namespace gimbal::gateway {
namespace {

using client::CommandKind;

// This is the first layer that has both.
TEST(CommandKinds, TheLibraryAgreesWithTheCommandTable) {
  for (const CommandGroup& group : CommandTable()) {
    for (const Command& command : group.commands) {
      if (command.IsSubcommand()) continue;
      SCOPED_TRACE(command.name);
      const CommandKind kind = client::KindOf(command.name);
      if (command.on_slot == nullptr || command.keys.first == 0) {
        EXPECT_GE(kind, CommandKind::kKeyless);
        continue;
      }
      // What a transaction does is known only from its words.
      if (command.needs == Rights::kReadWrite || command.carries > Carries::kScript) {
        EXPECT_EQ(kind, CommandKind::kWrite);
      } else {
        const bool any_member =
            command.access == Access::kRead && command.routing != Routing::kOwner;
        EXPECT_EQ(kind, any_member ? CommandKind::kRead : CommandKind::kReadAtOwner);
      }
      const std::string_view words[] = {command.name, "1", "2", "3", "4", "5"};
      EXPECT_EQ(client::FirstKeyOf(words), std::to_string(command.keys.first));
    }
  }
}

}  // namespace
}  // namespace gimbal::gateway
