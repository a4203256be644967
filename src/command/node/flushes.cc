// FLUSHALL logs a deletion for every key, so that it is as safe across moves and crashes as DEL is.

#include "command/node/flushes.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <utility>

#include "base/marks.h"
#include "command/arguments.h"
#include "command/collection/origin.h"
#include "command/node/handlers.h"
#include "command/node/node_sweep.h"

namespace gimbal {
namespace {

// Enough for each round trip to the backups to carry a few thousand deletions.
constexpr size_t kFlushSlotsPerRound = 64;
constexpr size_t kFlushKeysPerRound = 2048;

// For so long an owner may delete on another node's behalf. That node's reply can be this late.
constexpr Duration kFlushLease = 200ms;
// The owner's clock may run 2% slower.
constexpr double kOwnersShareOfALease = 0.97;
constexpr size_t kOwnersAskedAtOnceMax = 64;
constexpr Duration kFlushRetryDelay = 10ms;

// Longer than a client takes between two primaries, and too short for anyone to have loaded data
// and drained a server since.
constexpr Duration kRoundOfFlushes = 1min;

// Empties slots of this node, a round of steps at a time.
class SlotFlusher {
 public:
  SlotFlusher(const NodeView& node, Instant deadline) : node_(node), deadline_(deadline) {}

  void Add(SlotRange slots) {
    for (const Slot slot : slots.Each()) waiting_.push_back(slot);
  }

  // The last round must have had no error. Empty when all is done.
  std::vector<Slot> NextRound() {
    std::erase_if(active_, [](const auto& entry) { return !entry.second.next; });
    for (; active_.size() < kFlushSlotsPerRound && !waiting_.empty(); waiting_.pop_front()) {
      active_[waiting_.front()].next = 0;
    }
    std::vector<Slot> round;
    for (auto& [slot, progress] : active_) {
      progress.from = *progress.next;
      round.push_back(slot);
    }
    return round;
  }

  void RunStep(Slot slot, Transaction& transaction) {
    Progress& progress = active_.at(slot);
    progress.next = progress.from;
    // Here, because a step may have been held.
    if (IsPastItsDeadline()) return;
    progress.next = transaction.Scan(progress.from, kFlushKeysPerRound / active_.size(),
                                     [&](const Record& record) {
                                       collection::ForgetOriginsNear(record, transaction);
                                       transaction.Delete(record.key);
                                     });
  }

  // Gives up the slots of the last round, and those that wait.
  SlotSet TakeRest() {
    SlotSet rest;
    for (const auto& [slot, progress] : std::exchange(active_, {})) rest.Add({slot, slot});
    for (const Slot slot : std::exchange(waiting_, {})) rest.Add({slot, slot});
    return rest;
  }

  bool IsPastItsDeadline() const { return node_.DeadlineNow() > deadline_; }
  size_t MemoryBytes() const { return waiting_.size() * sizeof(Slot); }

 private:
  struct Progress {
    uint32_t from = 0;
    std::optional<uint32_t> next;
  };

  const NodeView& node_;
  const Instant deadline_;
  std::deque<Slot> waiting_;
  std::map<Slot, Progress> active_;
};

class FlushUnderALease final : public Procedure {
 public:
  FlushUnderALease(Commands& commands, const SweepRequest& request, SweepReply& result)
      : node_(commands.node()),
        shared_(commands.shared()),
        flusher_(node_, Planted("flush.outlives_its_lease") && request.lease_end
                            ? Instant::max()
                            : request.lease_end.value_or(Instant::min())),
        last_(request.slots.last),
        only_in_a_round_(request.only_in_a_round && !Planted("flush.trusts_a_node_without_slots")),
        result_(result) {
    flusher_.Add(request.slots);
  }

  std::vector<Slot> NextRound(const RoundOutcome& last, Reply& reply) override {
    if (!last.error.empty()) {
      reply.Raw(last.error);
      return {};
    }
    if (only_in_a_round_ && shared_.flushed_at.Get() < node_.MonotonicNow() - kRoundOfFlushes) {
      ReplyTryAgain(reply,
                    "this node's slots have gone to primaries that have not been flushed: load the "
                    "map again and flush every primary");
      return {};
    }
    std::vector<Slot> round = flusher_.NextRound();
    if (!round.empty() && !last.late && !flusher_.IsPastItsDeadline()) return round;
    if (!round.empty()) result_.unfinished = {round.front(), last_};
    result_.clock = node_.DeadlineNow();
    reply.Ok();
    return {};
  }

  Steps WhatStepsDo() const override { return Steps::kWrite; }
  void RunStep(Slot slot, Transaction& transaction) override {
    flusher_.RunStep(slot, transaction);
  }
  size_t MemoryBytes() const override { return flusher_.MemoryBytes(); }

 private:
  const NodeView& node_;
  const SharedNodeState& shared_;
  SlotFlusher flusher_;
  const Slot last_;
  const bool only_in_a_round_;
  SweepReply& result_;
};

// Empties the slots that the address owned or covered when it began, wherever they are or go.
//
// Invariant: nothing is deleted on its behalf after it has replied. Another owner deletes only
// under a lease, which is counted from an earlier reading of that owner's clock. The reply waits
// until every lease has been given back or has run out.
class FlushAddress final : public NodeSweep {
 public:
  explicit FlushAddress(const NodeCall& call)
      : NodeSweep(call, Sweep::kFlush, /*is_first=*/true),
        deadline_(call.client.writes_deadline),
        written_(call.client.written),
        own_(call.node, deadline_) {}

  Steps WhatStepsDo() const override { return Steps::kWrite; }
  void RunStep(Slot slot, Transaction& transaction) override { own_.RunStep(slot, transaction); }

  bool Sleep(const std::function<void()>& wake) override {
    for (Delegated& part : delegated_) part.channel.Sleep(wake);
    return NodeSweep::Sleep(wake);
  }

  size_t MemoryBytes() const override {
    return own_.MemoryBytes() + delegated_.size() * sizeof(Delegated);
  }

 private:
  // Slots of one tablet, which its owner has been asked to empty.
  struct Delegated {
    enum class State : uint8_t { kReadingTheClock, kLeased };

    SlotRange slots;
    NodeId owner;
    SweepRelay::Channel channel;
    State state = State::kReadingTheClock;
    // With no reply by then, the request has been lost and its lease is over.
    Instant expires_at;

    Delegated(SlotRange slots, NodeId owner, SweepRelay& relay)
        : slots(slots), owner(owner), channel(relay) {}
  };

  std::vector<Slot> Continue(const RoundOutcome& last, Reply& reply) override {
    const Instant now = node_.MonotonicNow();
    if (!std::exchange(has_listed_, true)) {
      unassigned_ = slots().swept.flush;
      has_no_slots_ = slots().own.empty();
    }
    if (!last.error.empty()) {
      for (const SlotRange range : own_.TakeRest().ranges) unassigned_.Add(range);
      NoteError(last.error, now);
    }
    const bool must_stop = has_failed_ || last.late || own_.IsPastItsDeadline();
    delegated_.remove_if([&](Delegated& part) { return !Follow(part, must_stop, now); });
    if (!must_stop && now >= retry_at_) Assign(now);
    std::vector<Slot> round = own_.NextRound();
    const bool is_done = round.empty() && delegated_.empty() && unassigned_.empty();
    if (is_done) {
      reply.Ok();
    } else if (!must_stop) {
      return round;
    } else if (delegated_.empty() || Planted("flush.replies_during_a_lease")) {
      reply.Error(WhyUnfinished());
    }
    return {};
  }

  void Assign(Instant now) {
    for (const SlotRange range : std::exchange(unassigned_, {}).ranges) {
      for (const Tablet& tablet : node_.Map().Overlapping(range)) {
        const SlotRange slots = range.Intersect(tablet.slots);
        if (!MustAskTheOwner(tablet)) {
          own_.Add(slots);
        } else if (delegated_.size() < kOwnersAskedAtOnceMax) {
          Ask(delegated_.emplace_back(slots, tablet.Owner(), services_.relay), std::nullopt, now);
        } else {
          unassigned_.Add(slots);
        }
      }
    }
  }

  // `owners_clock` was read before `now`.
  void Ask(Delegated& part, std::optional<Instant> owners_clock, Instant now) {
    SweepRequest request{.flushes = true, .slots = part.slots, .only_in_a_round = has_no_slots_};
    part.expires_at = now + kFlushLease;
    if (owners_clock) {
      part.state = Delegated::State::kLeased;
      const Duration lease = std::min<Duration>(kFlushLease, deadline_ - node_.DeadlineNow());
      request.lease_end =
          *owners_clock + std::chrono::duration_cast<Duration>(kOwnersShareOfALease * lease);
    }
    part.channel.Send(part.owner, std::move(request));
  }

  // Returns whether the owner still has the part. If not, its slots are empty or unassigned.
  bool Follow(Delegated& part, bool must_stop, Instant now) {
    const std::optional<SweepReply> result = part.channel.TakeReply();
    if (result) NoteWritten(result->flushed);
    if (!result) {
      if (now < part.expires_at && (part.state == Delegated::State::kLeased || !must_stop)) {
        return true;
      }
    } else if (!result->error.empty()) {
      NoteError(result->error, now);
    } else if (!result->unfinished) {
      Mark("flush.emptied_a_covered_slot");
      return false;
    } else {
      part.slots = *result->unfinished;
      if (!must_stop) Ask(part, result->clock, now);
      if (!must_stop) return true;
    }
    unassigned_.Add(part.slots);
    return false;
  }

  void NoteWritten(const std::vector<Flushed>& flushed) {
    for (const auto& [slots, through] : flushed) {
      for (const Slot slot : slots.Each()) {
        written_.Add({.slot = slot, .tablet = slots, .last = through});
      }
    }
  }

  void NoteError(std::string_view error, Instant now) {
    if (has_failed_) return;
    has_failed_ = !IsTransient(error);
    // The client must not follow it.
    if (!error.starts_with("-MOVED")) error_ = error.substr(1, error.size() - 3);
    retry_at_ = now + kFlushRetryDelay;
  }

  std::string WhyUnfinished() const {
    if (!has_failed_ && own_.IsPastItsDeadline()) {
      return "UNCERTAIN only some keys may have been deleted before the deadline passed";
    }
    if (!error_.empty())
      return fmt::format("UNCERTAIN only some keys may have been deleted: {}", error_);
    return "UNCERTAIN only some keys have been deleted in the time that a request may take: repeat "
           "it, or run `gimbal flush`";
  }

  const Instant deadline_;
  WrittenSlots& written_;
  bool has_listed_ = false;
  // Whoever flushes such an address alone means to clear out a retired server, and not the data
  // that has been moved off it.
  bool has_no_slots_ = false;

  // Each slot that may still have keys is in one of these three.
  SlotSet unassigned_;
  SlotFlusher own_;
  std::list<Delegated> delegated_;

  // The latest, or the one that has ended the flush.
  std::string error_;
  bool has_failed_ = false;
  Instant retry_at_ = Instant::min();
};

}  // namespace

std::unique_ptr<Procedure> FlushForAPeer(Commands& commands, const SweepRequest& request,
                                         SweepReply& result) {
  return std::make_unique<FlushUnderALease>(commands, request, result);
}

void handlers::FlushAll(NodeCall& call) {
  const Args args = call.args;
  if (args.size() > 2 ||
      (args.size() == 2 && !IsWord(args[1], "sync") && !IsWord(args[1], "async"))) {
    return call.reply.Error(kSyntaxError);
  }
  if (!RefuseAMisdial(call)) call.client.procedure = std::make_unique<FlushAddress>(call);
}

}  // namespace gimbal
