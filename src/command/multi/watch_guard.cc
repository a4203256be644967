#include "command/multi/watch_guard.h"

#include "base/error_codes.h"
#include "command/arguments.h"
#include "command/node/libraries.h"

namespace gimbal {

std::string_view RefusalOfWatch(const ClientState& client) {
  if (client.keeps_watch) return {};
  const Library library = LibraryOf(client);
  if (library == Library::kIoredis || library == Library::kGlide) {
    return "ERR WATCH is refused: this library loses it when a slot moves or a connection breaks. "
           "Use SETV with IFVERSION, or a script. Or turn reconnecting off, connect to `gimbal "
           "proxy` or the slot's owner, and first send CLIENT CAPA KEEPS-WATCH";
  }
  const bool may_be_in_cluster_mode = !client.may_span_slots || client.opening == Opening::kMap;
  if (library == Library::kRedisPy && may_be_in_cluster_mode) {
    return "ERR WATCH is refused: in cluster mode this library loses it when a slot moves or a "
           "connection breaks. Use SETV with IFVERSION, a script, or a plain client of `gimbal "
           "proxy`. A plain client of the slot's owner must first send CLIENT CAPA KEEPS-WATCH";
  }
  return {};
}

bool MayFollowMoved(Args watch, const ClientState& client) {
  return watch[0] == "watch" && client.library_name.empty() && !client.keeps_watch;
}

void EndFailedWatch(Slot slot, MultiState& multi, Reply& reply) {
  // It comes at once and may last, so a client that only saw nil would spin.
  if (HasCode(reply.Written(), "-CLUSTERDOWN")) return multi.NoteFailedWatch(slot);
  if (!HasCode(reply.Written(), "-TRYAGAIN")) return multi.NoteRefusedWatch(slot);
  multi.NoteFailedWatch(slot);
  multi.AddSlot(slot);
  reply.Discard();
  reply.Ok();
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
