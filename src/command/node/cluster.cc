#include <fmt/format.h>

#include "command/arguments.h"
#include "command/node/handlers.h"
#include "command/node/map_replies.h"

namespace gimbal::handlers {

namespace {

using Kind = MapReplies::Kind;

// A shard owns some slots and backs up others, which no Redis node does. Some libraries give a node
// only one role, and would leave slots out of a SCAN or FLUSHALL of the cluster without a word.
// See journal/one-node-two-roles.md.
Kind SlotsFormFor(const ClientState& client) {
  const std::string_view library = client.library_name;
  if (library.starts_with("node-redis") || library.starts_with("Glide"))
    return Kind::kSlotsOwnersOnly;
  const bool redis_py = library.empty()
                            ? client.asked_info
                            : library.starts_with("redis-py") || library.starts_with("valkey-py");
  return redis_py ? Kind::kSlotsOwnersFirst : Kind::kSlots;
}

}  // namespace

void ClusterSlots(NodeCall& call) {
  call.map_replies.Write(SlotsFormFor(call.client), call.reply);
  call.client.asked_info = false;
}

void ClusterShards(NodeCall& call) { call.map_replies.Write(Kind::kShards, call.reply); }

void ClusterNodes(NodeCall& call) { call.map_replies.Write(Kind::kNodes, call.reply); }

void ClusterInfo(NodeCall& call) { call.map_replies.Write(Kind::kInfo, call.reply); }

void GimbalMap(NodeCall& call) { call.map_replies.Write(Kind::kGimbal, call.reply); }

void ClusterMyId(NodeCall& call) { call.reply.Bulk(ClientNodeId(call.node.Self())); }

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
