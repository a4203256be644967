#pragma once

// What the library must know of a command to send it to the right place. The library links nothing
// of the server, so it has a generated extract of the command table.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string_view>

#include "gimbal/client.h"

namespace gimbal::client {

enum class CommandKind : uint8_t {
  kRead,
  kReadAtOwner,
  // Also any command that the library has not heard of.
  kWrite,
  // It goes to the owner of its first argument's slot, which is right for the cursor of
  // CLUSTERSCAN.
  kKeyless,
  // It changes or describes a connection, and the library's connections are shared.
  kOfAConnection,
  kScan,
  kCountKeys,
  kFlush,
  kWaitAof,
};

// In any case of letters.
CommandKind KindOf(std::string_view name);

// The same, but a TRANSACT is a write only if a command in it is. The servers keep the reply to a
// write, and a user who may only read must not be able to fill their memory with those.
CommandKind KindOf(Words command);

// Before the words of the command that it carries.
inline constexpr size_t kWordsOfOnce = 4;

// Whether `test` holds for the command or, if that is a TRANSACT, for one that is in it.
bool IsOrCarries(Words command, const std::function<bool(Words)>& test);

// `lower` is in lower case, and the word in any.
bool Is(std::string_view word, std::string_view lower);

// Whether a full server may take it, if it need not keep the reply: it deletes, or may be a repeat.
bool MayNeedNoMemory(Words command);

// EVAL or EVALSHA, perhaps under a name.
bool IsAWritingScript(Words command);

// The key that selects its slot. It is empty for a command that has too few words.
std::string_view FirstKeyOf(Words command);

}  // namespace gimbal::client
