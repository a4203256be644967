#include "sim/clients/console.h"

#include "sim/world/describe.h"

namespace gimbal::sim {

std::string KeyIn(Slot slot, std::string_view name) {
  return fmt::format("{{{}}}{}", ShortKeyOf(slot), name);
}

Awaited Console::Send(Address to, const Command& command, bool read_only) {
  auto awaited = std::make_shared<std::optional<std::string>>();
  Follow(to, command, read_only ? Manner::kReadOnly : Manner::kOnce, awaited);
  return awaited;
}

Awaited Console::Send(const Command& command) {
  auto awaited = std::make_shared<std::optional<std::string>>();
  const NodeId owner = cluster_.TabletOf(SlotOfKey(command[1])).Owner();
  Follow(Address::Of(owner), command, Manner::kRedirected, awaited);
  return awaited;
}

void Console::Follow(Address to, const Command& command, Manner manner, const Awaited& awaited) {
  auto done = [=, this](std::optional<std::string_view> reply) {
    if (world_.trace.Shows(Verbosity::kMessages)) {
      world_.trace.Note("console: {} at s{}: {}", Describe(fmt::to_string(fmt::join(command, " "))),
                        to.server, Describe(reply.value_or("no reply")));
    }
    const std::optional<Address> redirect = RedirectIn(reply.value_or(""));
    if (redirect && manner == Manner::kRedirected) {
      return Follow(*redirect, command, manner, awaited);
    }
    awaited->emplace(reply.value_or(""));
  };
  if (!client_.CallAlone(to, manner == Manner::kReadOnly, command, done)) done(std::nullopt);
}

}  // namespace gimbal::sim
