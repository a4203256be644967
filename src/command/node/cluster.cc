#include <fmt/format.h>

#include <memory>
#include <optional>
#include <vector>

#include "command/arguments.h"
#include "command/node/handlers.h"
#include "command/node/map_replies.h"

namespace gimbal::handlers {
namespace {

// Reads a few records in each round, so that other requests run in between.
class DigestSlots final : public Procedure {
 public:
  DigestSlots(const NodeView& node, SlotRange slots) : node_(node), slots_(slots) {}

  std::vector<Slot> NextRound(const RoundOutcome& /*last*/, Reply& reply) override {
    const auto slot = static_cast<Slot>(slots_.first + digests_.size());
    const std::optional<DigestPart> part = node_.DigestOf(slot, so_far_.next.value_or(0));
    if (part) so_far_ = {so_far_.sum + part->sum, part->next};
    if (part && part->next) return {};
    digests_.push_back(part ? std::optional(so_far_.sum) : std::nullopt);
    so_far_ = {};
    if (slot < slots_.last) return {};
    reply.Array(digests_.size());
    for (const std::optional<uint64_t> digest : digests_) {
      digest ? reply.Bulk(fmt::format("{:016x}", *digest)) : reply.Nil();
    }
    return {};
  }
  void RunStep(Slot /*slot*/, Transaction& /*transaction*/) override {}
  size_t MemoryBytes() const override { return digests_.capacity() * sizeof(digests_.front()); }

 private:
  const NodeView& node_;
  const SlotRange slots_;
  std::vector<std::optional<uint64_t>> digests_;
  DigestPart so_far_;
};

using Kind = MapReplies::Kind;

void ShowPrimaries(NodeCall& call, Kind kind) {
  call.sweep_guard.OnMapShown();
  call.map_replies.Write(kind, call.reply);
}

}  // namespace

void ClusterSlots(NodeCall& call) { ShowPrimaries(call, Kind::kSlots); }

void ClusterShards(NodeCall& call) { ShowPrimaries(call, Kind::kShards); }

void ClusterNodes(NodeCall& call) {
  ShowPrimaries(call, call.AtBackup() ? Kind::kNodesAtBackup : Kind::kNodes);
}

void ClusterInfo(NodeCall& call) { call.map_replies.Write(Kind::kInfo, call.reply); }

void GimbalMap(NodeCall& call) {
  if (call.args.size() > 3) return call.reply.Error(kSyntaxError);
  if (call.args.size() == 2) return call.map_replies.Write(Kind::kGimbal, call.reply);
  const std::optional<int64_t> known = IntegerArgument(call.args[2], call.reply);
  if (!known) return;
  if (std::cmp_not_equal(*known, call.node.Map().version())) {
    return call.map_replies.WriteRefresh(call.reply);
  }
  call.reply.Array(1);
  call.reply.Integer(*known);
}

void GimbalCluster(NodeCall& call) {
  if (call.args.size() > 3) return call.reply.Error(kSyntaxError);
  const int64_t tag = call.map_replies.ClusterTag();
  if (call.args.size() == 2 || (tag != 0 && ParseInteger(call.args[2]) == tag)) {
    return call.reply.Integer(tag);
  }
  // The requests that follow are meant for that cluster, so none of them may run here.
  call.client.quit = true;
  call.reply.Error(tag == 0 ? "WRONGCLUSTER this server has no map yet"
                            : "WRONGCLUSTER this server belongs to another cluster");
}

void ClusterMyId(NodeCall& call) {
  call.reply.Bulk(ClientNodeId(call.node.Self(), call.client.role));
}

void ClusterKeySlot(NodeCall& call) { call.reply.Integer(SlotOfKey(call.args[2])); }

void GimbalDigest(NodeCall& call) {
  const SlotRange slots{ParseInteger<Slot>(call.args[2]).value_or(kSlotCount),
                        ParseInteger<Slot>(call.args[3]).value_or(kSlotCount)};
  if (!slots.Valid()) return call.reply.Error("ERR Invalid or out of range slot");
  call.client.procedure = std::make_unique<DigestSlots>(call.node, slots);
}

}  // namespace gimbal::handlers
