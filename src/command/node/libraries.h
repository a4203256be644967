#pragma once

// Some stock libraries turn a right reply into a wrong answer, and so must get another. See
// journal/what-stock-libraries-get-wrong.md.

#include <cstdint>

#include "command/command.h"

namespace gimbal {

enum class Library : uint8_t { kOther, kIoredis, kGlide, kRedisPy, kNodeRedis, kRuby };

// For each of a connection's requests, until it has an `opening`.
void NoteOpening(const Command& command, Args args, ClientState& client);

// By its name, or else by its opening. Any that is nameless and spells its commands in lower case
// passes for ruby-redis.
Library LibraryOf(const ClientState& client);

}  // namespace gimbal
