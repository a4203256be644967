#pragma once

// The commands for Lua scripts. A script is one command on one slot, so the shard holds, repeats
// and commits it like any other, and backups get only the records that it wrote.

#include <string_view>

#include "command/table.h"

namespace gimbal {

inline constexpr std::string_view kNoScript = "NOSCRIPT No matching script. Please use EVAL.";
inline constexpr std::string_view kScriptTooLarge = "ERR script is too large: the limit is 64 KiB";

namespace handlers {

// Commands::Resolve() turns an EVALSHA of a known script into an EVAL, so one that is run is of an
// unknown script. A request that names no key runs on the node.
SlotHandler Eval, EvalReadOnly, EvalSha;
NodeHandler EvalWithoutKeys, EvalShaWithoutKeys;
NodeHandler ScriptLoad, ScriptExists, ScriptFlush, ScriptKill;

}  // namespace handlers
}  // namespace gimbal
