#pragma once

// What the library must know of a command to send it to the right place. The library links nothing
// of the server, so this is apart from the command table, and a test compares the two.

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/time.h"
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

// Whether the command is a ONCE already, or a SETV or DELV with that option.
bool HasItsOwnName(Words command);

// The same, or it is a TRANSACT with such a command in it.
bool CarriesAName(Words command);

// Whether a full server may take it, if it need not keep the reply: it deletes, or may be a repeat.
bool MayNeedNoMemory(Words command);

// A caller who names a write may have sent it first 60 s ago, and servers remember it for 72 s.
inline constexpr Duration kTimeoutOfARepeatMax = 8s;

// The key that selects its slot. It is empty for a command that has too few words.
std::string_view FirstKeyOf(Words command);

}  // namespace gimbal::client
