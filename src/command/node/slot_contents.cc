// CLUSTER COUNTKEYSINSLOT and GETKEYSINSLOT. A node that does not own the slot answers MOVED.

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "command/arguments.h"
#include "command/node/handlers.h"

namespace gimbal::handlers {
namespace {

class CountSlot final : public Procedure {
 public:
  explicit CountSlot(Slot slot) : slot_(slot) {}

  std::vector<Slot> NextRound(const RoundOutcome& last, Reply& reply) override {
    if (!std::exchange(has_begun_, true)) return {slot_};
    last.error.empty() ? reply.Integer(static_cast<int64_t>(keys_)) : reply.Raw(last.error);
    return {};
  }
  void RunStep(Slot /*slot*/, Transaction& transaction) override {
    keys_ = transaction.CountKeysOfSlot();
  }
  size_t MemoryBytes() const override { return 0; }

 private:
  const Slot slot_;
  bool has_begun_ = false;
  size_t keys_ = 0;
};

class ListSlot final : public Procedure {
 public:
  ListSlot(Slot slot, size_t wanted) : slot_(slot), wanted_(wanted) {}

  std::vector<Slot> NextRound(const RoundOutcome& last, Reply& reply) override {
    constexpr size_t kListedBytesMax = size_t{4} << 20;
    for (std::string& key : step_keys_)
      bytes_ += sizeof key + keys_.emplace_back(std::move(key)).size();
    step_keys_.clear();
    keys_.resize(std::min(keys_.size(), wanted_));
    place_ = step_end_;
    if (!last.error.empty()) {
      reply.Raw(last.error);
    } else if (!place_ || keys_.size() == wanted_) {
      reply.Array(keys_.size());
      for (const std::string& key : keys_) reply.Bulk(key);
    } else if (last.late || bytes_ > kListedBytesMax) {
      reply.Error(kTooMuchWork);
    } else {
      return {slot_};
    }
    return {};
  }

  void RunStep(Slot /*slot*/, Transaction& transaction) override {
    constexpr size_t kKeysPerStep = 256;
    step_keys_.clear();
    step_end_ = transaction.Scan(*place_, kKeysPerStep, [&](const Record& record) {
      step_keys_.emplace_back(record.key.bytes);
    });
  }
  size_t MemoryBytes() const override { return bytes_; }

 private:
  const Slot slot_;
  const size_t wanted_;
  std::vector<std::string> keys_;
  size_t bytes_ = 0;
  // Nothing at the end of the slot.
  std::optional<uint32_t> place_ = 0;
  // What the last run of the present step found.
  std::vector<std::string> step_keys_;
  std::optional<uint32_t> step_end_ = 0;
};

std::optional<Slot> SlotNamedBy(std::string_view text) {
  const size_t slot = ParseInteger<size_t>(text).value_or(kSlotCount);
  return slot < kSlotCount ? std::optional<Slot>(slot) : std::nullopt;
}

}  // namespace

void ClusterCountKeysInSlot(NodeCall& call) {
  const std::optional<Slot> slot = SlotNamedBy(call.args[2]);
  if (!slot) return call.reply.Error("ERR Invalid slot");
  call.client.procedure = std::make_unique<CountSlot>(*slot);
}

void ClusterGetKeysInSlot(NodeCall& call) {
  const std::optional<Slot> slot = SlotNamedBy(call.args[2]);
  const std::optional<size_t> count = ParseInteger<size_t>(call.args[3]);
  if (!slot || !count) return call.reply.Error("ERR Invalid slot or number of keys");
  call.client.procedure = std::make_unique<ListSlot>(*slot, *count);
}

}  // namespace gimbal::handlers
