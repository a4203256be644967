#include <fmt/format.h>

#include <map>
#include <optional>

#include "command/arguments.h"
#include "command/node/gimbal_map.h"
#include "command/node/handlers.h"
#include "command/node/survey.h"

namespace gimbal::handlers {
namespace {

// A question for a Survey. It reads a few records at a time.
class SlotDigests {
 public:
  static constexpr bool kMayTakeLong = true;

  explicit SlotDigests(SlotRange slots) : slots_(slots), next_(slots.first) {}

  bool Ask(Commands& thread, WorkMeter& /*meter*/) {
    for (bool has_read = false; !has_read && next_ <= slots_.last;) {
      if (const auto part = thread.node().DigestOf(next_, so_far_.next.value_or(0))) {
        so_far_ = {so_far_.sum + part->sum, part->next};
        if (part->next) return false;
        has_read = true;
        digests_[next_] = so_far_.sum;
      }
      so_far_ = {};
      ++next_;
    }
    return next_ > slots_.last;
  }
  void Add(SlotDigests other) { digests_.merge(other.digests_); }
  void Answer(Reply& reply) const {
    reply.Array(slots_.Size());
    for (const Slot slot : slots_.Each()) {
      const auto found = digests_.find(slot);
      found != digests_.end() ? reply.Bulk(fmt::format("{:016x}", found->second)) : reply.Nil();
    }
  }
  size_t MemoryBytes() const { return digests_.size() * 6 * sizeof(void*); }

 private:
  SlotRange slots_;
  Slot next_;
  DigestPart so_far_;
  std::map<Slot, uint64_t> digests_;
};

}  // namespace

void ClusterSlots(NodeCall& call) {
  call.reply.Raw(call.commands.map_replies().Slots(call.reply.protocol()));
}

void ClusterShards(NodeCall& call) {
  call.reply.Raw(call.commands.map_replies().Shards(call.reply.protocol()));
}

void ClusterNodes(NodeCall& call) {
  call.reply.Text(call.commands.map_replies().Nodes(call.client.port));
}

// GLIDE scans a node again if its epoch has changed meanwhile.
void ClusterInfo(NodeCall& call) {
  call.reply.Text(fmt::format("{}cluster_my_epoch:{}\r\n", call.commands.map_replies().Info(),
                              call.sweeps.slots.At(call.client.port).scanned_since));
}

void GimbalMap(NodeCall& call) {
  if (call.args.size() > 3) return call.reply.Error(kSyntaxError);
  const auto since = [&](MapVersion version) {
    return call.client.takes_map_changes ? std::optional(version) : std::nullopt;
  };
  if (call.args.size() == 2) return call.gimbal_map.Write(since(0), call.reply);
  const std::optional<int64_t> given = IntegerArgument(call.args[2], call.reply);
  if (!given) return;
  const ClusterMap& map = call.node.Map();
  const auto known = static_cast<MapVersion>(*given);
  if (call.client.takes_map_changes ? known < map.version() : known != map.version()) {
    return call.gimbal_map.WriteRefresh(since(map.DescendsFrom(known) ? known : 0), call.reply);
  }
  call.reply.Array(1);
  call.reply.Integer(static_cast<int64_t>(map.version()));
}

void GimbalCluster(NodeCall& call) {
  const ClusterMap& map = call.node.Map();
  bool is_related = true;
  if (call.args.size() > 3) {
    const auto first = ParseInteger<MapVersion>(call.args[3]);
    const auto known = ParseInteger<MapVersion>(call.args.back());
    if (call.args.size() != 5 || !first || !known) return call.reply.Error(kSyntaxError);
    is_related = map.version() < *known ? map.version() >= *first : map.DescendsFrom(*known);
  }
  const int64_t tag = call.gimbal_map.ClusterTag();
  const bool has_tag = call.args.size() == 2 || (tag != 0 && ParseInteger(call.args[2]) == tag);
  if (has_tag && is_related) return call.reply.Integer(tag);
  // The requests that follow are meant for that cluster, so none of them may run here.
  call.client.quit = true;
  if (has_tag) {
    return call.reply.Error(
        "WRONGCLUSTER this server has an old map, or that of a copy of the cluster");
  }
  call.reply.Error(tag == 0 ? "WRONGCLUSTER this server has no map yet"
                            : "WRONGCLUSTER this server belongs to another cluster");
}

void ClusterMyId(NodeCall& call) { call.reply.Bulk(call.Myself().id); }

void ClusterKeySlot(NodeCall& call) { call.reply.Integer(SlotOfKey(call.args[2])); }

void GimbalDigest(NodeCall& call) {
  const SlotRange slots{ParseInteger<Slot>(call.args[2]).value_or(kSlotCount),
                        ParseInteger<Slot>(call.args[3]).value_or(kSlotCount)};
  if (!slots.Valid()) return call.reply.Error("ERR Invalid or out of range slot");
  Survey<SlotDigests>::Run(call, SlotDigests(slots));
}

void GimbalSalvage(NodeCall& call) {
  const Slot slot = ParseInteger<Slot>(call.args[2]).value_or(kSlotCount);
  if (slot >= kSlotCount) return call.reply.Error("ERR Invalid or out of range slot");
  const std::string_view cursor = call.args[4] == "0" ? "0.0" : call.args[4];
  const size_t dot = std::min(cursor.find('.'), cursor.size());
  const auto after = ParseInteger<uint64_t>(call.args[3]);
  const auto copy = ParseInteger<uint64_t>(cursor.substr(0, dot));
  const auto position = ParseInteger<uint64_t>(cursor.substr(std::min(dot + 1, cursor.size())));
  if (!after || !copy || !position) return call.reply.Error(kSyntaxError);
  const auto step = call.node.Salvage(slot, Version{*after}, {*copy, *position});
  if (!step) return call.reply.Error("ERR this node does not have that copy any more");
  call.reply.Array(2);
  call.reply.Bulk(
      step->next.copy == 0 ? "0" : fmt::format("{}.{}", step->next.copy, step->next.position));
  call.reply.Bulk(step->records);
}

}  // namespace gimbal::handlers
