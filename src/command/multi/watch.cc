#include <memory>
#include <utility>

#include "command/multi/multi.h"
#include "command/multi/watch_guard.h"

namespace gimbal::handlers {
namespace {

// The key's string and its stamp's.
constexpr size_t kBytesPerWatch = 2 * sizeof(std::string);

// Notes the keys' stamps, once the shard has vouched for reading them.
class WatchKeys final : public Procedure {
 public:
  WatchKeys(Args watch, ClientState& client)
      : keys_(watch.begin() + 1, watch.end()),
        client_(client),
        multi_(client.multi),
        may_follow_moved_(MayFollowMoved(watch, client)) {}

  std::vector<Slot> NextRound(const RoundOutcome& last, Reply& reply) override {
    const Slot slot = SlotOfKey(keys_.front());
    if (!std::exchange(begun_, true)) return {slot};
    // Only after any redirect, so that it is the owner which stops a caller who ignores this.
    const std::string_view refusal = RefusalOfWatch(client_);
    if (!refusal.empty() && !last.error.starts_with("-MOVED")) {
      multi_.NoteRefusedWatch(slot);
      reply.Error(refusal);
      return {};
    }
    if (last.error.starts_with("-MOVED") && multi_.watch_follows_moved) {
      // The library would go on at the new owner, without its earlier watches.
      multi_.NoteFailedWatch(slot);
      reply.Ok();
      return {};
    }
    if (!last.error.empty()) {
      reply.Raw(last.error);
      // After a redirect the client watches elsewhere.
      if (!last.error.starts_with("-MOVED")) EndFailedWatch(slot, multi_, reply);
      return {};
    }
    multi_.AddSlot(slot);
    if (may_follow_moved_) multi_.watch_follows_moved = true;
    for (size_t i = 0; i < keys_.size(); ++i) {
      multi_.watched.push_back(std::move(keys_[i]));
      multi_.watched.push_back(std::to_string(stamps_[i]));
    }
    reply.Ok();
    return {};
  }

  void RunStep(Slot /*slot*/, Transaction& transaction) override {
    stamps_.clear();
    for (const std::string& key : keys_) stamps_.push_back(transaction.StampOf({key}));
  }

  // The keys are counted with the transaction.
  size_t MemoryBytes() const override { return stamps_.capacity() * sizeof(uint64_t); }

 private:
  std::vector<std::string> keys_;
  const ClientState& client_;
  MultiState& multi_;
  const bool may_follow_moved_;
  std::vector<uint64_t> stamps_;
  bool begun_ = false;
};

}  // namespace

void Watch(NodeCall& call) {
  MultiState& multi = call.client.multi;
  if (multi.open) return call.reply.Error("ERR WATCH inside MULTI is not allowed");
  const Args keys = call.args.subspan(1);
  // A proxy redirects nobody, and runs no procedures.
  if (const std::string_view refusal = RefusalOfWatch(call.client);
      !refusal.empty() && call.client.may_span_slots) {
    multi.NoteRefusedWatch(SlotOfKey(keys.front()));
    return call.reply.Error(refusal);
  }
  size_t bytes = 0;
  for (const std::string_view key : keys) bytes += key.size() + kBytesPerWatch;
  if (!multi.Grow(bytes)) {
    multi.NoteRefusedWatch(SlotOfKey(keys.front()));
    return call.reply.Error(kNoRoomForTransaction);
  }
  call.client.procedure = std::make_unique<WatchKeys>(call.args, call.client);
}

void Unwatch(NodeCall& call) {
  if (!call.client.multi.open) call.client.multi.End();
  call.reply.Ok();
}

}  // namespace gimbal::handlers
