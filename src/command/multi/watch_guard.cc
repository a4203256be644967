#include "command/multi/watch_guard.h"

#include <absl/strings/match.h>

#include "command/arguments.h"

namespace gimbal {

void NoteOpening(const Command& command, Args args, ClientState& client) {
  const std::string_view name = NameOf(command);
  if (name == "hello" || name == "auth" || name == "select" || name == "readonly" ||
      name.starts_with("client|")) {
    return;
  }
  if (args.size() == 1 && args[0] == "info") {
    client.opening = Opening::kReadyCheck;
  } else {
    client.opening = name == "cluster|slots" ? Opening::kMap : Opening::kOther;
  }
}

std::string_view RefusalOfWatch(const ClientState& client) {
  if (client.keeps_watch) return {};
  const auto is = [&](std::string_view name) {
    return absl::StartsWithIgnoreCase(client.library_name, {name.data(), name.size()});
  };
  const bool is_like_ioredis =
      client.library_name.empty() && client.opening == Opening::kReadyCheck;
  if (is("ioredis") || is("iovalkey") || is("glide") || is_like_ioredis) {
    return "ERR WATCH is refused: this library loses it when a slot moves or a connection breaks. "
           "Use SETV with IFVERSION, or a script. Or turn reconnecting off, connect to `gimbal "
           "proxy` or the slot's owner, and first send CLIENT CAPA KEEPS-WATCH";
  }
  const bool may_be_in_cluster_mode = !client.may_span_slots || client.opening == Opening::kMap;
  if (is("redis-py") && may_be_in_cluster_mode) {
    return "ERR WATCH is refused: in cluster mode this library loses it when a slot moves or a "
           "connection breaks. Use SETV with IFVERSION, a script, or a plain client of `gimbal "
           "proxy`. A plain client of the slot's owner must first send CLIENT CAPA KEEPS-WATCH";
  }
  return {};
}

void NoteBadRequest(Args args, MultiState& multi) {
  multi.refused |= multi.open;
  if (multi.open || !IsWord(args[0], "watch")) return;
  for (const std::string_view key : args.subspan(1)) {
    multi.NoteRefusedWatch(SlotOfKey(key.substr(0, kKeyBytesMax)));
    if (multi.failed_slots.size() == MultiState::kFailedSlotsMax) return;
  }
}

}  // namespace gimbal
