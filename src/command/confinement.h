#pragma once

// Keeps a user to the keys that its patterns allow. See docs/installing.md.

#include <string>
#include <string_view>
#include <vector>

#include "command/reply.h"
#include "command/users.h"

namespace gimbal {

inline constexpr std::string_view kForeignKey =
    "NOPERM this user has no permissions to access one of the keys used as arguments";

bool MayUseKey(const User& user, std::string_view key, WorkMeter& meter);

// Takes the keys that the user may not see out of the reply to a scan, which is all that `reply`
// has written. If that would take too long, the reply becomes an error. Returns the work done.
Duration HideForeignKeys(const User& user, Reply& reply);

// A confined user's script carries the patterns in a line before its source. So they hold wherever
// the request runs: on another thread, or at a server to which the proxy has logged in as itself.
// Each such line only narrows what the script may do, so any client may send one.
std::string ConfineScript(const User& user, std::string_view script);

struct ConfinedScript {
  static ConfinedScript Of(std::string_view script);

  bool MayUseKey(std::string_view key, WorkMeter& meter) const;

  // The lines of patterns, if any, and what follows them.
  std::string_view limits;
  std::string_view source;
};

}  // namespace gimbal
