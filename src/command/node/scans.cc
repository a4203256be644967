// SCAN, which lists the slots of one address, and the scans whose cursor goes from node to node.

#include "command/node/scans.h"

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <optional>
#include <utility>

#include "base/marks.h"
#include "command/arguments.h"
#include "command/data/values.h"
#include "command/glob.h"
#include "command/node/cluster_cursor.h"
#include "command/node/handlers.h"
#include "command/node/libraries.h"
#include "command/node/node_sweep.h"
#include "command/request_check.h"
#include "command/scan_options.h"

namespace gimbal {
namespace {

// One request replies after so many slots, or once it has so many bytes of keys.
constexpr size_t kScanSlotsMax = 512;
constexpr size_t kScanReplyBytes = size_t{1024} * 1024;

// A round at another thread costs two wake-ups, so it also looks at the slots after its first. What
// it finds there is kept only if it is a whole slot that fits in the page.
constexpr size_t kRoundSlotsMax = 64;
constexpr size_t kKeysAheadMax = 256;
constexpr size_t kBytesAheadMax = kScanReplyBytes / kRoundSlotsMax;

// An owner that has not answered by then may never have got the request.
constexpr Duration kScanRepeatInterval = 100ms;

void ReplyScan(std::string_view cursor, const std::vector<std::string>& keys, Reply& reply) {
  reply.Array(2);
  reply.Bulk(cursor);
  reply.Array(keys.size());
  for (const std::string& key : keys) reply.Bulk(key);
}

// The cursor is one more than the place, since 0 must mean the end even when nothing has been
// visited.
std::string NumericCursor(ScanPlace place, uint64_t stamp = 0) {
  return std::to_string(place < kEndOfScan ? stamp + place + 1 : 0);
}

// A stamp is a multiple of this.
constexpr uint64_t kStampUnit = 2 * kEndOfScan;

// A cursor with this stamp holds only here, and while the primaries are the same. Any connection
// may bring it back.
std::optional<uint64_t> StampOfCursors(const NodeCall& call) {
  if (call.client.may_span_slots || call.node.Map().tablets().empty()) return std::nullopt;
  return kStampUnit * call.sweeps.slots.At(call.client.port).primaries_hash;
}

// node-redis takes a scan's next primary from its present map, so it never asks one that has left
// it. node-redis 4 has no such scan, and would round the cursor.
bool GetsStampedCursors(const ClientState& client) {
  return LibraryOf(client) == Library::kNodeRedis && !client.library_version.starts_with("1.") &&
         !client.library_version.starts_with("4.");
}

// What one request has found so far.
class ScanPage {
 public:
  ScanPage(ScanPlace place, ScanOptions options) : options_(std::move(options)), place_(place) {}

  ScanPlace place() const { return place_; }
  size_t slot() const { return SlotAt(place_); }
  const std::vector<std::string>& keys() const { return keys_; }
  bool IsFull() const {
    return key_bytes_ >= kScanReplyBytes || visited_ >= options_.count || slots_ >= kScanSlotsMax;
  }

  void SkipTo(size_t slot) { place_ = std::max(place_, StartOfSlot(slot)); }

  // Its slots, from the present one to `last` at most.
  std::vector<Slot> BeginRound(const NodeView& node, Slot last) {
    std::vector<Slot> slots(SlotsForARound(node, last));
    std::iota(slots.begin(), slots.end(), static_cast<Slot>(slot()));
    steps_.assign(slots.size(), {});
    return slots;
  }

  // The steps of a round may run on different threads at once.
  void RunStep(Slot of, Transaction& transaction) {
    const bool is_ahead = of != slot();
    SweepReply step;
    size_t bytes = 0;
    const std::optional<uint32_t> next = transaction.Scan(
        is_ahead ? 0 : static_cast<uint32_t>(place_),
        is_ahead ? std::min(KeysLeft(), kKeysAheadMax) : KeysLeft(), [&](const Record& record) {
          ++step.visited;
          if (!Wants(record, transaction.meter())) return;
          bytes += record.key.bytes.size();
          if (!is_ahead || bytes <= kBytesAheadMax) step.keys.emplace_back(record.key.bytes);
        });
    step.next_place = next ? StartOfSlot(of) + *next : StartOfSlot(of + 1);
    const bool is_of_use = !is_ahead || (!next && bytes <= kBytesAheadMax);
    steps_[of - slot()] = is_of_use ? std::optional(std::move(step)) : std::nullopt;
  }

  // What the steps find counts only once their round has ended well.
  void AcceptRound() {
    // The first step can stop short in its slot without having filled the page.
    for (size_t i = 0, first = slot(); i < steps_.size() && steps_[i] && slot() == first + i; ++i) {
      if (i > 0 && (IsFull() || steps_[i]->visited > KeysLeft())) break;
      Add(*std::move(steps_[i]));
    }
    steps_.clear();
  }

  // The same by a peer, up to that slot at most.
  SweepRequest RequestThrough(Slot last) const {
    return {.slots = {static_cast<Slot>(slot()), last},
            .hash_from = static_cast<uint32_t>(place_),
            .count = static_cast<uint32_t>(KeysLeft()),
            .pattern = options_.pattern,
            .type = options_.type};
  }
  void Add(SweepReply part) {
    for (std::string& key : part.keys) key_bytes_ += keys_.emplace_back(std::move(key)).size();
    visited_ += part.visited;
    slots_ += std::max<size_t>(SlotAt(part.next_place) - slot(), 1);
    place_ = part.next_place;
  }
  SweepReply TakeAsReply() {
    return {
        .next_place = place_, .visited = static_cast<uint32_t>(visited_), .keys = std::move(keys_)};
  }

  size_t MemoryBytes() const {
    size_t bytes = options_.pattern.capacity() + (options_.type ? options_.type->capacity() : 0) +
                   key_bytes_ + keys_.capacity() * sizeof(std::string) +
                   steps_.capacity() * sizeof(steps_[0]);
    for (const std::optional<SweepReply>& step : steps_) {
      if (!step) continue;
      bytes += step->keys.capacity() * sizeof(std::string);
      for (const std::string& key : step->keys) bytes += key.size();
    }
    return bytes;
  }

 private:
  size_t KeysLeft() const { return options_.count - visited_; }

  // As many as should fill the page, to judge by those so far. Where a slot may have to be waited
  // for, it asks for none that it may not need.
  size_t SlotsForARound(const NodeView& node, Slot last) const {
    if (slots_ == 0) return 1;
    const Tablet& tablet = *node.Map().FindTablet(static_cast<Slot>(slot()));
    if (tablet.Owner() == node.Self() || !tablet.IsSettled()) return 1;
    const size_t wanted = std::min(KeysLeft(), kRoundSlotsMax * kKeysAheadMax);
    return std::min({wanted * slots_ / (visited_ + 1) + 1, kRoundSlotsMax, kScanSlotsMax - slots_,
                     std::min(last, tablet.slots.last) + size_t{1} - slot()});
  }

  bool Wants(const Record& record, WorkMeter& meter) const {
    return (!options_.type || IsWord(*options_.type, TypeName(record))) &&
           GlobMatches(options_.pattern, record.key.bytes, meter);
  }

  const ScanOptions options_;
  ScanPlace place_;
  std::vector<std::string> keys_;
  size_t key_bytes_ = 0;
  size_t visited_ = 0;
  size_t slots_ = 0;
  // For each slot of the round that is under way.
  std::vector<std::optional<SweepReply>> steps_;
};

// After a wait or a refusal, what has been found goes back, and the client asks again.
bool EndsThePage(const Procedure::RoundOutcome& last) {
  return last.waited || last.late || !last.error.empty();
}

// Goes from its first slot, which may get MOVED, through those that the server owns without a gap.
class ScanOwnedSlots final : public Procedure {
 public:
  using Finish = std::function<void(ScanPage& page, Reply& reply)>;
  // What becomes of a request that has timed out waiting for its first slot to be copied.
  enum class WhileFilling : uint8_t { kTryAgain, kEmptyPage };

  ScanOwnedSlots(const NodeView& node, ScanPage page, Slot last, WhileFilling while_filling,
                 Finish finish)
      : node_(node),
        page_(std::move(page)),
        last_(last),
        while_filling_(while_filling),
        finish_(std::move(finish)) {}

  std::vector<Slot> NextRound(const RoundOutcome& last, Reply& reply) override {
    if (RefuseWithoutAMap(node_, reply)) return {};
    if (!last.error.empty() && (!IsTransient(last.error) || IsStuck(last.error))) {
      reply.Raw(last.error);
      return {};
    }
    if (steps_ > 0 && last.error.empty()) page_.AcceptRound();
    const auto slot = static_cast<Slot>(page_.slot());
    // The first step is taken however late it is, so that a reply is progress or an error.
    if (slot <= last_ && !page_.IsFull() &&
        (steps_ == 0 || (!EndsThePage(last) &&
                         node_.Map().FindTablet(slot)->Owner().server == node_.Self().server))) {
      ++steps_;
      return page_.BeginRound(node_, last_);
    }
    finish_(page_, reply);
    return {};
  }

  void RunStep(Slot slot, Transaction& transaction) override { page_.RunStep(slot, transaction); }
  size_t MemoryBytes() const override { return page_.MemoryBytes(); }

 private:
  bool IsStuck(std::string_view error) const {
    return steps_ == 1 && (while_filling_ == WhileFilling::kTryAgain ||
                           error.find(kSlotIsFilling) == std::string_view::npos);
  }

  const NodeView& node_;
  ScanPage page_;
  const Slot last_;
  const WhileFilling while_filling_;
  const Finish finish_;
  size_t steps_ = 0;
};

// Goes through the slots that the address owns or covers, by the map of each moment.
class ScanAddress final : public NodeSweep {
 public:
  ScanAddress(const NodeCall& call, ScanPage page, bool is_first, uint64_t stamp)
      : NodeSweep(call, Sweep::kScan, is_first), page_(std::move(page)), stamp_(stamp) {}

  void RunStep(Slot slot, Transaction& transaction) override { page_.RunStep(slot, transaction); }
  size_t MemoryBytes() const override { return page_.MemoryBytes(); }

 private:
  struct Asked {
    NodeId owner;
    Instant at;
  };

  std::vector<Slot> Continue(const RoundOutcome& last, Reply& reply) override {
    const std::string error = TakeResult(last);
    if (!error.empty() && !IsTransient(error)) {
      reply.Raw(error);
      return {};
    }
    const std::optional<SlotRange> run = slots().swept.scan.RunFrom(page_.slot());
    const size_t next = run ? run->first : kSlotCount;
    if (next != page_.slot()) asked_.reset();
    page_.SkipTo(next);
    if (!run || EndsThePage(last) || page_.IsFull()) {
      ReplyScan(NumericCursor(page_.place(), stamp_), page_.keys(), reply);
      return {};
    }
    const Tablet& tablet = *node_.Map().FindTablet(run->first);
    if (MustAskTheOwner(tablet)) {
      Ask(tablet.Owner(), std::min(run->last, tablet.slots.last));
      return {};
    }
    asked_.reset();
    has_step_ = true;
    return page_.BeginRound(node_, run->last);
  }

  void GiveUp(Reply& reply) const override {
    is_first_ ? NodeSweep::GiveUp(reply)
              : ReplyScan(NumericCursor(page_.place(), stamp_), {}, reply);
  }

  // Of the step or the request that is under way. Returns its error.
  std::string TakeResult(const RoundOutcome& last) {
    if (std::exchange(has_step_, false) && last.error.empty()) page_.AcceptRound();
    std::optional<SweepReply> part = channel_.TakeReply();
    if (!part || !asked_) return last.error;
    if (!part->error.empty()) return part->error;
    Mark("scan.listed_a_covered_slot");
    page_.Add(*std::move(part));
    asked_.reset();
    return {};
  }

  void Ask(NodeId owner, Slot last) {
    const Instant now = node_.MonotonicNow();
    if (!asked_) {
      channel_.Send(owner, page_.RequestThrough(last));
    } else if (asked_->owner != owner || now >= asked_->at + kScanRepeatInterval) {
      channel_.Repeat(owner, page_.RequestThrough(last));
    } else {
      return;
    }
    asked_ = {owner, now};
  }

  ScanPage page_;
  const uint64_t stamp_;
  bool has_step_ = false;
  // For the page's present place.
  std::optional<Asked> asked_;
};

// `args` are a numeric cursor and the options. Returns nothing, having written the error, if they
// are wrong.
std::optional<ScanPage> ParseScan(Args args, Reply& reply, std::optional<uint64_t> stamp = {}) {
  std::optional<uint64_t> cursor = ParseInteger<uint64_t>(args[0]);
  if (stamp && cursor >= kStampUnit) {
    if (*cursor / kStampUnit != *stamp / kStampUnit) {
      reply.Error("ERR invalid cursor: the primaries have changed, so scan again from 0");
      return std::nullopt;
    }
    *cursor -= *stamp;
  }
  ScanOptions options;
  std::string_view error =
      !cursor || *cursor > kEndOfScan ? kInvalidCursor : ParseScanOptions(args.subspan(1), options);
  if (error.empty() && options.no_values) error = kNoValuesIsForHashes;
  if (error.empty()) return ScanPage(*cursor == 0 ? 0 : *cursor - 1, std::move(options));
  reply.Error(error);
  return std::nullopt;
}

bool RefuseWhoMayNotFlush(NodeCall& call) {
  constexpr std::array<std::string_view, 1> kFlush{"flushall"};
  const Caller caller{call.client.rights, call.client.user.get()};
  Duration work{};
  return CheckRequest(kFlush, caller, call.reply, work).command == nullptr;
}

}  // namespace

std::unique_ptr<Procedure> ScanForAPeer(const NodeView& node, const SweepRequest& request,
                                        SweepReply& result) {
  ScanPage page(StartOfSlot(request.slots.first) + request.hash_from,
                {.pattern = request.pattern, .type = request.type, .count = request.count});
  return std::make_unique<ScanOwnedSlots>(node, std::move(page), request.slots.last,
                                          ScanOwnedSlots::WhileFilling::kTryAgain,
                                          [&result](ScanPage& found, Reply& reply) {
                                            result = found.TakeAsReply();
                                            reply.Ok();
                                          });
}

namespace handlers {

void Scan(NodeCall& call) {
  const std::optional<uint64_t> stamp = StampOfCursors(call);
  std::optional<ScanPage> page = ParseScan(call.args.subspan(1), call.reply, stamp);
  if (!page || RefuseToStandIn(call)) return;
  const bool is_first = ParseInteger<uint64_t>(call.args[1]) == 0;
  call.client.procedure = std::make_unique<ScanAddress>(
      call, *std::move(page), is_first, GetsStampedCursors(call.client) ? stamp.value_or(0) : 0);
}

void GimbalScan(NodeCall& call) {
  std::vector<std::string_view> words(call.args.begin() + 2, call.args.end());
  if (words.size() > 1 && IsWord(words[1], "toflush")) {
    if (RefuseWhoMayNotFlush(call)) return;
    words.erase(words.begin() + 1);
  }
  std::optional<ScanPage> page = ParseScan(words, call.reply);
  if (!page) return;
  call.client.procedure = std::make_unique<ScanOwnedSlots>(
      call.node, *std::move(page), kAllSlots.last, ScanOwnedSlots::WhileFilling::kTryAgain,
      [](ScanPage& found, Reply& reply) {
        ReplyScan(NumericCursor(found.place()), found.keys(), reply);
      });
}

void ClusterScan(NodeCall& call) {
  std::optional<ClusterScanArguments> scan = ClusterScanArguments::Of(call.args, call.reply);
  if (!scan) return;
  if (scan->jump_to) return ReplyScan(ClusterCursor(*scan->jump_to), {}, call.reply);
  call.client.procedure = std::make_unique<ScanOwnedSlots>(
      call.node, ScanPage(scan->place, std::move(scan->options)), scan->last,
      ScanOwnedSlots::WhileFilling::kEmptyPage, [last = scan->last](ScanPage& found, Reply& reply) {
        ReplyScan(ClusterCursor(found.slot() > last ? kEndOfScan : found.place()), found.keys(),
                  reply);
      });
}

}  // namespace handlers
}  // namespace gimbal
