#pragma once

// What the library must know of a command to send it to the right place. The library links nothing
// of the server, so this is apart from the command table, and a test compares the two.

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "gimbal/client.h"

namespace gimbal::client {

enum class CommandKind : uint8_t {
  kRead,
  kReadAtOwner,
  // Also any command that the library has not heard of.
  kWrite,
  kKeyless,
  // It changes or describes a connection, and the library's connections are shared.
  kOfAConnection,
  kScan,
  kCountKeys,
  kFlush,
};

// In any case of letters.
CommandKind KindOf(std::string_view name);

// The same, but a TRANSACT is a write only if a command in it is. The servers keep the reply to a
// write, and a user who may only read must not be able to fill their memory with those.
CommandKind KindOf(Words command);

// Before the words of the command that it carries.
inline constexpr size_t kWordsOfOnce = 4;

// Whether the command is a ONCE already.
bool HasItsOwnName(Words command);

// The key that selects its slot. It is empty for a command that has too few words.
std::string_view FirstKeyOf(Words command);

}  // namespace gimbal::client
