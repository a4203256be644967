#include <fmt/format.h>

#include "command/arguments.h"
#include "command/node/handlers.h"
#include "command/node/map_replies.h"

namespace gimbal::handlers {

using Kind = MapReplies::Kind;

void ClusterSlots(NodeCall& call) { call.map_replies.Write(Kind::kSlots, call.reply); }

void ClusterShards(NodeCall& call) { call.map_replies.Write(Kind::kShards, call.reply); }

void ClusterNodes(NodeCall& call) {
  call.map_replies.Write(call.AtBackup() ? Kind::kNodesAtBackup : Kind::kNodes, call.reply);
}

void ClusterInfo(NodeCall& call) { call.map_replies.Write(Kind::kInfo, call.reply); }

void GimbalMap(NodeCall& call) { call.map_replies.Write(Kind::kGimbal, call.reply); }

void ClusterMyId(NodeCall& call) {
  call.reply.Bulk(ClientNodeId(call.node.Self(), call.client.role));
}

void ClusterKeySlot(NodeCall& call) { call.reply.Integer(SlotOfKey(call.args[2])); }

void GimbalDigest(NodeCall& call) {
  const SlotRange slots{ParseInteger<Slot>(call.args[2]).value_or(kSlotCount),
                        ParseInteger<Slot>(call.args[3]).value_or(kSlotCount)};
  if (!slots.Valid()) return call.reply.Error("ERR Invalid or out of range slot");
  call.reply.Array(slots.Size());
  for (size_t slot = slots.first; slot <= slots.last; ++slot) {
    const std::optional<uint64_t> digest = call.node.DigestOf(static_cast<Slot>(slot));
    digest ? call.reply.Bulk(fmt::format("{:016x}", *digest)) : call.reply.Nil();
  }
}

}  // namespace gimbal::handlers
