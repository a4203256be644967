#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "command/reply.h"
#include "command/request_parser.h"
#include "command/script/script_cache.h"
#include "command/users.h"

namespace gimbal {

struct Command;

// Keeps the script of each EVAL, and turns the EVALSHA of a known script into an EVAL, as soon as
// the request is read. So a request that is held, queued, forwarded or relayed by the proxy carries
// its own script, and does not depend on what any cache holds when it runs. A confined user's
// script is given that user's patterns, and so is its SHA-1 if the script is not known here.
class ScriptResolver {
 public:
  explicit ScriptResolver(ScriptCache& cache) : cache_(cache) {}

  // Takes a request that has been checked, and also resolves those that it carries. If it replaces
  // `args`, the new ones last until the next call. Returns the command that the request now has, or
  // null and an error.
  const Command* Resolve(const Command& command, Args& args, const User* user, Reply& reply);

 private:
  // `part` lies within `whole`. Returns the error, if there is one.
  std::string_view ResolvePart(const Command& command, Args part, Args whole);

  ScriptCache& cache_;
  // Of the present request. Null if there are no users.
  const User* user_ = nullptr;
  // Empty unless something has been replaced.
  std::vector<std::string_view> args_;
  std::vector<ScriptCache::Source> sources_;
  size_t source_bytes_ = 0;
};

}  // namespace gimbal
