#include <memory>
#include <optional>

#include "command/arguments.h"
#include "command/node/handlers.h"
#include "command/node/node_sweep.h"

namespace gimbal::handlers {
namespace {

// Takes one step for each tablet, so that each count is a read under that tablet's promises.
class CountKeys final : public Procedure {
 public:
  explicit CountKeys(const NodeCall& call)
      : node_(call.node), slots_(call.sweeps.slots), port_(call.client.port) {}

  std::vector<Slot> NextRound(const RoundOutcome& last, Reply& reply) override {
    if (RefuseWithoutAMap(node_, reply)) return {};
    const SweptSlots::AtAddress& slots = slots_.At(port_);
    if (slots.is_shared) {
      ReplyTryAgain(reply, "an earlier process at this address has not been replaced yet");
      return {};
    }
    // A tablet that has moved away meanwhile is its new owner's to count.
    if (!last.error.empty() && !last.error.starts_with("-MOVED")) {
      reply.Raw(last.error);
      return {};
    }
    // Another shard has said so, and this one's map has yet to show it.
    if (!last.error.empty() && last.late) {
      ReplyTryAgain(reply, "this node's map is behind");
      return {};
    }
    if (step_ && last.error.empty()) {
      keys_ += step_->keys;
      from_ = size_t{step_->last_slot} + 1;
    }
    step_.reset();
    if (const std::optional<SlotRange> run = slots.own.RunFrom(from_)) return {run->first};
    reply.Integer(static_cast<int64_t>(keys_));
    return {};
  }

  Steps WhatStepsDo() const override { return Steps::kCount; }
  void RunStep(Slot /*slot*/, Transaction& transaction) override {
    step_ = transaction.CountKeysToEndOfTablet(Transaction::Counted::kCommitted);
  }

  size_t MemoryBytes() const override { return 0; }

 private:
  const NodeView& node_;
  SweptSlots& slots_;
  const PortOffset port_;
  size_t from_ = 0;
  size_t keys_ = 0;
  std::optional<Transaction::KeyCount> step_;
};

// Has no steps: being a procedure is what makes it wait for the connection's earlier writes.
class CountBackups final : public Procedure {
 public:
  std::vector<Slot> NextRound(const RoundOutcome& /*last*/, Reply& reply) override {
    reply.Integer(kCopies - 1);
    return {};
  }
  void RunStep(Slot /*slot*/, Transaction& /*transaction*/) override {}
  size_t MemoryBytes() const override { return 0; }
};

}  // namespace

void DbSize(NodeCall& call) {
  if (!RefuseToStandIn(call)) call.client.procedure = std::make_unique<CountKeys>(call);
}

void Wait(NodeCall& call) {
  if (!IntegerArgument(call.args[1], call.reply) || !IntegerArgument(call.args[2], call.reply)) {
    return;
  }
  call.client.procedure = std::make_unique<CountBackups>();
}

}  // namespace gimbal::handlers
