#include "tablet/fill/donor.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/marks.h"
#include "tablet/log/replica.h"
#include "tablet/slots/prefetcher.h"

namespace gimbal {
namespace {

// Fillers keep only a few pulls in flight each; one that is dropped is asked again.
constexpr size_t kSweepsMax = 256;

// The reply shares a connection with replication. It stops after the record that passes this.
constexpr size_t kKeyReplyBytesMax = 256 * 1024;

// A sweep for changes reads far more than it sends, so a chunk takes only a few.
constexpr size_t kChangeSweepsPerChunkMax = 8;

// The pieces lie one after another in `bytes`, and end at `ends`.
template <typename Piece>
void PointInto(std::string_view bytes, const std::vector<size_t>& ends, std::vector<Piece>& pieces,
               std::string_view Piece::*field) {
  size_t begin = 0;
  for (size_t i = 0; i < pieces.size(); ++i) {
    pieces[i].*field = bytes.substr(begin, ends[i] - begin);
    begin = ends[i];
  }
}

}  // namespace

bool Donor::Reaches(SlotState& state, Copy& copy, Version since) {
  if (Planted("donor.need_not_reach_since")) return true;
  // A filler's `since` is a commit point, so it may be news here.
  if (state.replica == nullptr || &copy != state.copy.get()) {
    return copy.CatchUp(since, context_.events);
  }
  if (!state.replica->IsOwner()) state.replica->CommitThrough(since);
  return state.CommitOf(copy) >= since;
}

Copy* Donor::BestCopy(Slot slot, Version since) {
  SlotState& state = slots_[slot];
  Copy* best = nullptr;
  for (Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
    if (copy->since < (best == nullptr ? since : best->since) && Reaches(state, *copy, since)) {
      best = copy;
    }
  }
  return best;
}

Version Donor::FurthestBefore(Slot slot, Version since) const {
  Version furthest{};
  for (const Copy* copy = slots_[slot].copy.get(); copy != nullptr; copy = copy->older.get()) {
    if (copy->since < copy->through && copy->through < since) {
      furthest = std::max(furthest, copy->through);
    }
  }
  return furthest;
}

void Donor::OnKeyPull(NodeId from, const KeyPull& pull) {
  Prefetcher prefetcher(slots_, SlotStore::Purpose::kFind);
  for (const KeyAsk& ask : pull.asks) {
    if (prefetcher.IsFull()) prefetcher.Fetch();
    prefetcher.Add(ask.slot, {ask.key, ask.space});
  }
  prefetcher.Fetch();
  Message message{KeyReply{.id = pull.id}};
  auto& answers = std::get<KeyReply>(message).answers;
  std::vector<size_t> ends;
  scratch_.clear();
  for (const KeyAsk& ask : pull.asks) {
    if (scratch_.size() > kKeyReplyBytesMax) break;
    const Copy* copy = BestCopy(ask.slot, ask.since);
    answers.push_back({.since = copy == nullptr ? ask.since : copy->since});
    if (copy != nullptr) {
      if (const auto record = copy->records->Find({ask.key, ask.space})) {
        AppendRecord(*record, scratch_);
      }
    }
    ends.push_back(scratch_.size());
  }
  PointInto(scratch_, ends, answers, &KeyAnswer::record);
  context_.outbox.Send(from, message);
}

void Donor::OnSlotPull(NodeId from, const SlotPull& pull) {
  // Or each new pull could wait behind abandoned ones until it is abandoned too.
  std::erase_if(sweeps_, [&](const Sweep& sweep) {
    return sweep.filler == from && sweep.pull.id < pull.oldest_awaited;
  });
  if (sweeps_.size() < kSweepsMax) sweeps_.push_back({from, pull});
}

SlotPart Donor::NextPart(SlotAsk& ask, size_t bytes) {
  const PullCursor from = ask.cursor;
  const Copy* copy = BestCopy(ask.slot, ask.since);
  if (copy == nullptr) {
    Mark("donor.refused");
    return {.status = SlotPart::Status::kRefused,
            .version = FurthestBefore(ask.slot, ask.since),
            .slot = ask.slot,
            .from = from};
  }
  const bool suffices = copy->horizon <= ask.kept && copy->horizon < ask.since;
  const Version after = suffices ? copy->horizon : Version{};
  if (after != Version{}) Mark("donor.sent_only_changes");
  if (ask.cursor.copy != copy->id ||
      (ask.cursor.after != after && !Planted("donor.sweep_outlives_its_horizon"))) {
    ask.cursor = {.copy = copy->id, .after = after};
    // Only the log's order shows what a copy gains while it fills, and skips what has not changed.
    const bool any_order = copy->IsComplete() || Planted("donor.sweeps_by_hash_while_filling");
    if (any_order && after == Version{}) ask.cursor.position = copy->records->StartOfSweepByHash();
  }
  // The filler has later writes from the log. Sent again, they could keep a capped sweep from ever
  // reaching the end.
  const bool ended =
      copy->records->Export(ask.cursor.position, bytes, {after, ask.since}, scratch_);
  // Its `since` at the end counts: what it merged during the sweep lay ahead of the cursor.
  return {
      .status = ended ? SlotPart::Status::kEnd : SlotPart::Status::kMore,
      .next = ask.cursor,
      .version = std::max(copy->since, after),
      .record_count = static_cast<uint32_t>(after == Version{} ? copy->records->IndexSize() : 0),
      .slot = ask.slot,
      .from = from,
      .commit = slots_[ask.slot].CommitOf(*copy)};
}

bool Donor::MaySend(const Sweep& sweep) {
  const Tablet* tablet = context_.map.FindTablet(sweep.pull.asks.front().slot);
  const Instant now = context_.clock.Now();
  ready_at_ = flow_.ReadyAt(
      tablet == nullptr ? FlowController::Purpose::kRepair : PurposeOf(context_.map, *tablet), now);
  return ready_at_ <= now;
}

void Donor::Work() {
  Sweep& sweep = sweeps_.front();
  if (!MaySend(sweep)) return;
  SlotPull& pull = sweep.pull;
  const size_t bytes = std::min<size_t>(chunk_bytes_, pull.bytes);

  Message message{SlotChunk{.id = pull.id, .index = sweep.chunks_sent++}};
  auto& chunk = std::get<SlotChunk>(message);
  std::vector<size_t> ends;
  size_t change_sweeps = 0;
  scratch_.clear();
  while (sweep.next_ask < pull.asks.size() && scratch_.size() < bytes) {
    chunk.parts.push_back(NextPart(pull.asks[sweep.next_ask], bytes - scratch_.size()));
    ends.push_back(scratch_.size());
    if (chunk.parts.back().status == SlotPart::Status::kMore) break;
    ++sweep.next_ask;
    // An empty log costs nothing to search.
    const PullCursor& end = chunk.parts.back().next;
    if (end.after != Version{} && end.position != LogCursor{}) ++change_sweeps;
    if (change_sweeps == kChangeSweepsPerChunkMax) break;
  }
  PointInto(scratch_, ends, chunk.parts, &SlotPart::records);
  // Dead records count too, or a slot full of them could keep a pull going for long.
  pull.bytes -= std::min<size_t>(std::max(bytes, scratch_.size()), pull.bytes);
  chunk.last = pull.bytes == 0 || sweep.next_ask == pull.asks.size();
  flow_.Spend(std::ssize(scratch_));
  context_.outbox.Send(sweep.filler, message);
  if (chunk.last) sweeps_.pop_front();
}

}  // namespace gimbal
