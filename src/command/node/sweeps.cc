// The commands that concern every slot that the node owns. A backup's address owns none, so a
// client that asks every node meets each key once.

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "command/arguments.h"
#include "command/data/values.h"
#include "command/glob.h"
#include "command/node/handlers.h"
#include "command/scan_options.h"

namespace gimbal::handlers {
namespace {

// The first slot from `from` on that the node answers for, or kSlotCount.
size_t NextOwnedSlot(const NodeView& node, size_t from) {
  if (from >= kSlotCount) return kSlotCount;
  for (const Tablet& tablet : node.Map().Overlapping({static_cast<Slot>(from), kAllSlots.last})) {
    if (AnswersFor(node.Self(), tablet, node.Map()))
      return std::max<size_t>(from, tablet.slots.first);
  }
  return kSlotCount;
}

// Returns true, having written the error, if the node cannot know yet which slots are its own.
bool RefuseWithoutAMap(const NodeView& node, Reply& reply) {
  if (!node.Map().tablets().empty()) return false;
  ReplyTryAgain(reply, "this node has no map of the slots yet");
  return true;
}

// The same for a sweep of this node's own slots.
bool RefuseUntilSlotsAreKnown(const NodeView& node, const SweepGuard& guard, Reply& reply) {
  if (!guard.AwaitsFailover()) return RefuseWithoutAMap(node, reply);
  ReplyTryAgain(reply, "an earlier process at this address has not been replaced yet");
  return true;
}

// Not TRYAGAIN, which clients would repeat at this node alone.
constexpr std::string_view kScanMissesSlots =
    "ERR slots have left this node, so the scan may miss keys: load the map again and scan every "
    "primary from cursor 0, or scan through `gimbal proxy`";
constexpr std::string_view kFlushMissesSlots =
    "UNCERTAIN slots have left this node, and may have kept their keys: load the map again and "
    "flush every primary, or run `gimbal flush`";

// One SCAN replies after so many slots, or once it has so many bytes of keys.
constexpr size_t kScanSlotsMax = 512;
constexpr size_t kScanReplyBytes = size_t{1024} * 1024;

void ReplyScan(uint64_t cursor, const std::vector<std::string>& keys, Reply& reply) {
  reply.Array(2);
  reply.Bulk(std::to_string(cursor));
  reply.Array(keys.size());
  for (const std::string& key : keys) reply.Bulk(key);
}

// A place in the scan is (slot << 32 | the hash to go on from), the same on every server. The
// cursor is one more than that, since 0 must mean the end even when nothing has been visited. In a
// scan of one node, it also has the SweepGuard's tag above the place.
class ScanKeys final : public Procedure {
 public:
  // Whether the slots that other nodes own are passed over, or are left for the next request.
  enum class Scope : uint8_t { kNode, kCluster };

  ScanKeys(const NodeCall& call, Scope scope, uint64_t cursor, ScanOptions options)
      : node_(call.node),
        guard_(call.sweep_guard),
        known_losses_(call.client.known_losses),
        scope_(scope),
        options_(std::move(options)),
        place_(cursor == 0 ? 0 : cursor - 1) {
    if (scope_ == Scope::kCluster) return;
    tag_ = place_ / kPlaces;
    place_ %= kPlaces;
  }

  std::vector<Slot> NextRound(const RoundOutcome& last, Reply& reply) override {
    if (scope_ == Scope::kNode ? RefuseUntilSlotsAreKnown(node_, guard_, reply)
                               : RefuseWithoutAMap(node_, reply)) {
      return {};
    }
    const bool is_stuck = scope_ == Scope::kCluster && steps_ == 1 && !last.error.empty();
    if (is_stuck || last.error.starts_with("-CLUSTERDOWN") || last.error.starts_with("-ERR")) {
      reply.Raw(last.error);
      return {};
    }
    if (steps_ > 0 && last.error.empty()) AcceptStep();
    if (scope_ == Scope::kNode && !RenewTag()) {
      reply.Error(kScanMissesSlots);
      return {};
    }
    const size_t owned = NextOwnedSlot(node_, place_ >> 32);
    const size_t slot = scope_ == Scope::kNode ? owned : std::min(place_ >> 32, kSlotCount);
    place_ = std::max(place_, uint64_t{slot} << 32);
    // After a wait or a refusal, what has been found goes back, and the client asks again.
    const bool go_on = (slot == owned || steps_ == 0) && !last.waited && !last.late &&
                       last.error.empty() && key_bytes_ < kScanReplyBytes &&
                       visited_ < options_.count && steps_++ < kScanSlotsMax;
    if (go_on && slot < kSlotCount) return {static_cast<Slot>(slot)};
    ReplyScan(slot < kSlotCount ? tag_ * kPlaces + place_ + 1 : 0, keys_, reply);
    return {};
  }

  void RunStep(Slot slot, Transaction& transaction) override {
    step_ = {};
    const std::optional<uint32_t> next = transaction.Scan(
        static_cast<uint32_t>(place_), options_.count - visited_, [&](const Record& record) {
          ++step_.visited;
          if (!Wants(record, transaction.meter())) return;
          step_.keys.emplace_back(record.key.bytes);
          step_.key_bytes += record.key.bytes.size();
        });
    step_.next_place = (uint64_t{slot} << 32) + (next ? *next : uint64_t{1} << 32);
  }

  size_t MemoryBytes() const override {
    return options_.pattern.capacity() + (options_.type ? options_.type->capacity() : 0) +
           key_bytes_ + step_.key_bytes +
           (keys_.capacity() + step_.keys.capacity()) * sizeof(std::string);
  }

 private:
  static constexpr uint64_t kPlaces = uint64_t{kSlotCount} << 32;

  struct Step {
    std::vector<std::string> keys;
    size_t key_bytes = 0;
    size_t visited = 0;
    uint64_t next_place = 0;
  };

  bool Wants(const Record& record, WorkMeter& meter) const {
    return (!options_.type || IsWord(*options_.type, TypeName(record.type))) &&
           GlobMatches(options_.pattern, record.key.bytes, meter);
  }

  // Returns false if slots have left the node that the client may not find elsewhere.
  bool RenewTag() {
    const bool may_miss_slots =
        tag_ != 0 ? guard_.HasLostSince(tag_, place_ >> 32)
                  : place_ == 0 && guard_.TakeWarning(Sweep::kScan, known_losses_);
    tag_ = guard_.NewTag();
    return !may_miss_slots;
  }

  void AcceptStep() {
    key_bytes_ += std::exchange(step_.key_bytes, 0);
    std::ranges::move(step_.keys, std::back_inserter(keys_));
    visited_ += step_.visited;
    place_ = step_.next_place;
  }

  const NodeView& node_;
  SweepGuard& guard_;
  SweepGuard::Known& known_losses_;
  const Scope scope_;
  ScanOptions options_;
  uint64_t place_;
  uint64_t tag_ = 0;
  std::vector<std::string> keys_;
  size_t key_bytes_ = 0;
  size_t visited_ = 0;
  size_t steps_ = 0;
  Step step_;
};

// Enough for each round trip to the backups to carry a few thousand deletions.
constexpr size_t kFlushSlotsPerRound = 64;
constexpr size_t kFlushKeysPerRound = 2048;

// Logs a deletion for every key, so that a flush is as safe across moves and crashes as DEL is.
class FlushSlots final : public Procedure {
 public:
  explicit FlushSlots(const NodeCall& call)
      : node_(call.node),
        guard_(call.sweep_guard),
        known_losses_(call.client.known_losses),
        deadline_(call.client.writes_deadline) {}

  std::vector<Slot> NextRound(const RoundOutcome& last, Reply& reply) override {
    if (!has_begun_ && RefuseUntilSlotsAreKnown(node_, guard_, reply)) return {};
    if (!std::exchange(has_begun_, true)) Begin();
    if (!last.error.empty()) {
      const std::string_view why = std::string_view(last.error).substr(1, last.error.size() - 3);
      reply.Error(fmt::format("UNCERTAIN only some keys may have been deleted: {}", why));
      return {};
    }
    if (missed_deadline_) {
      reply.Error("UNCERTAIN only some keys may have been deleted before the deadline passed");
      return {};
    }
    std::erase_if(active_, [](const auto& entry) { return !entry.second.next; });
    if (last.late && !(active_.empty() && waiting_.empty())) {
      reply.Error(
          "UNCERTAIN only some keys have been deleted in the time that a request may take: repeat "
          "it, or run `gimbal flush`");
      return {};
    }
    for (; active_.size() < kFlushSlotsPerRound && !waiting_.empty(); waiting_.pop_back()) {
      active_[waiting_.back()].next = 0;
    }
    std::vector<Slot> round;
    for (auto& [slot, progress] : active_) {
      progress.from = *progress.next;
      round.push_back(slot);
    }
    if (!round.empty()) return round;
    // Only now, because a client may repeat a flush that ran out of time at this node alone.
    guard_.TakeWarning(Sweep::kFlush, known_losses_) ? reply.Error(kFlushMissesSlots) : reply.Ok();
    return {};
  }

  void RunStep(Slot slot, Transaction& transaction) override {
    // Here, because a step may have been held.
    missed_deadline_ |= node_.MonotonicNow() > deadline_;
    if (missed_deadline_) return;
    Progress& progress = active_.at(slot);
    progress.next = transaction.Scan(progress.from, kFlushKeysPerRound / active_.size(),
                                     [&](const Record& record) { transaction.Delete(record.key); });
  }

  size_t MemoryBytes() const override { return waiting_.capacity() * sizeof(Slot); }

 private:
  struct Progress {
    uint32_t from = 0;
    std::optional<uint32_t> next;
  };

  void Begin() {
    guard_.OnSwept(Sweep::kFlush);
    for (const Tablet& tablet : node_.Map().tablets()) {
      if (!AnswersFor(node_.Self(), tablet, node_.Map())) continue;
      for (const Slot slot : tablet.slots.Each()) waiting_.push_back(slot);
    }
  }

  const NodeView& node_;
  SweepGuard& guard_;
  SweepGuard::Known& known_losses_;
  const Instant deadline_;
  bool missed_deadline_ = false;
  bool has_begun_ = false;
  std::vector<Slot> waiting_;
  std::map<Slot, Progress> active_;
};

// Takes one step for each tablet, so that each count is a read under that tablet's promises.
class CountKeys final : public Procedure {
 public:
  explicit CountKeys(const NodeCall& call) : node_(call.node), guard_(call.sweep_guard) {}

  std::vector<Slot> NextRound(const RoundOutcome& last, Reply& reply) override {
    if (RefuseUntilSlotsAreKnown(node_, guard_, reply)) return {};
    // A tablet that has moved away meanwhile is its new owner's to count.
    if (!last.error.empty() && !last.error.starts_with("-MOVED")) {
      reply.Raw(last.error);
      return {};
    }
    if (step_ && last.error.empty()) {
      keys_ += step_->keys;
      from_ = size_t{step_->last_slot} + 1;
    }
    step_.reset();
    const size_t slot = NextOwnedSlot(node_, from_);
    if (slot < kSlotCount) return {static_cast<Slot>(slot)};
    reply.Integer(static_cast<int64_t>(keys_));
    return {};
  }

  void RunStep(Slot /*slot*/, Transaction& transaction) override {
    step_ = transaction.CountKeysToEndOfTablet(Transaction::Counted::kCommitted);
  }

  size_t MemoryBytes() const override { return 0; }

 private:
  const NodeView& node_;
  const SweepGuard& guard_;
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

// Returns true, having written the error, if the client would take this backup's answer for that of
// its primaries. No answer can be right, since clients differ on which slots those are.
bool RefuseToStandIn(NodeCall& call) {
  if (!call.AtBackup() || !call.client.read_only) return false;
  call.reply.Error("ERR a replica cannot list or count keys for its primaries: ask them");
  return true;
}

// `args` are the cursor and the options.
void BeginScan(NodeCall& call, Args args, ScanKeys::Scope scope) {
  const std::optional<uint64_t> cursor = ParseInteger<uint64_t>(args[0]);
  if (!cursor) return call.reply.Error(kInvalidCursor);
  ScanOptions options;
  const std::string_view error = ParseScanOptions(args.subspan(1), options);
  if (!error.empty()) return call.reply.Error(error);
  if (scope == ScanKeys::Scope::kNode) {
    if (RefuseToStandIn(call)) return;
    if (call.AtBackup()) return ReplyScan(0, {}, call.reply);
    call.node.OnScan();
    call.sweep_guard.OnSwept(Sweep::kScan);
  }
  call.client.procedure = std::make_unique<ScanKeys>(call, scope, *cursor, std::move(options));
}

}  // namespace

void Scan(NodeCall& call) { BeginScan(call, call.args.subspan(1), ScanKeys::Scope::kNode); }

void GimbalScan(NodeCall& call) {
  BeginScan(call, call.args.subspan(2), ScanKeys::Scope::kCluster);
}

void FlushAll(NodeCall& call) {
  const Args args = call.args;
  if (args.size() > 2 ||
      (args.size() == 2 && !IsWord(args[1], "sync") && !IsWord(args[1], "async"))) {
    return call.reply.Error(kSyntaxError);
  }
  if (call.AtBackup()) return call.reply.Ok();
  call.client.procedure = std::make_unique<FlushSlots>(call);
}

void DbSize(NodeCall& call) {
  if (RefuseToStandIn(call)) return;
  if (call.AtBackup()) return call.reply.Integer(0);
  call.client.procedure = std::make_unique<CountKeys>(call);
}

void Wait(NodeCall& call) {
  if (!IntegerArgument(call.args[1], call.reply) || !IntegerArgument(call.args[2], call.reply)) {
    return;
  }
  call.client.procedure = std::make_unique<CountBackups>();
}

}  // namespace gimbal::handlers
