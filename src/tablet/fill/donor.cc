#include "tablet/fill/donor.h"

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "base/marks.h"
#include "tablet/fill/refusals.h"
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

// A chunk is merged in one slice, so this bounds its records. Those of a part that is too small to
// be a segment count several times, since they are copied one by one.
constexpr size_t kRecordsPerChunkMax = 1024;
constexpr size_t kCostOfCopyingARecord = 4;

// When the shard has to gather the records itself.
constexpr size_t kGatheredChunkBytesMax = 32 * 1024;

// A name from the disk counts in any recovery, and a pull may come before the map that has that.
bool IsTornForARecovery(const SlotTable& slots, Slot slot) {
  const auto suspect = slots.suspects().find(slot);
  return slots.torn().contains(slot) ||
         (suspect != slots.suspects().end() && suspect->second.after == Epoch{});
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

Copy* Donor::BestCopy(Slot slot, Version since, Epoch first_epoch) {
  SlotState& state = slots_[slot];
  Copy* best = nullptr;
  for (Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
    if (copy->installed < first_epoch && !Planted("loss.backups_pull_from_before_it")) continue;
    if (copy->since < (best == nullptr ? since : best->since) && Reaches(state, *copy, since)) {
      best = copy;
    }
  }
  return best;
}

// A refusal has no sweep to go on with, so its fields hold the donor's offer.
SlotPart Donor::Refuse(const SlotAsk& ask, std::vector<CopySpan>& spans) const {
  Mark("donor.refused");
  const SlotState& state = slots_[ask.slot];
  const size_t first = spans.size();
  bool absorbs = false;
  for (const Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
    absorbs |= copy->absorbed != nullptr;
    if (copy->since > ask.since) continue;
    const bool is_members = state.replica != nullptr && copy == state.copy.get();
    spans.push_back({.slot = ask.slot,
                     .since = copy->since,
                     .rests_on = copy->RestsOn(),
                     .through = copy->through,
                     .reach = std::max(copy->through, copy->Reach()),
                     .log_end = is_members ? Version{} : copy->LogEnd(),
                     .has_crashed_log = copy->lacks_tail && !copy->pending.empty(),
                     .died_young = copy->lacks_tail && copy->is_young});
  }
  Offer offer = OfferOf(std::span(spans).subspan(first), ask.since);
  // It will soon be complete, so the decider of a loss must skip nothing, and ask again.
  if (absorbs && !Planted("loss.skips_what_is_being_absorbed")) offer.furthest = ask.since;
  return {.status = SlotPart::Status::kRefused,
          .next = {.after = offer.crashed_log},
          .version = offer.furthest,
          .slot = ask.slot,
          .from = ask.cursor,
          .commit = offer.log_end};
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
    const Copy* copy = BestCopy(ask.slot, ask.since, pull.first_epoch);
    answers.push_back({.since = copy == nullptr ? ask.since : copy->since});
    if (copy != nullptr) {
      if (const auto record = copy->records->Find({ask.key, ask.space})) {
        AppendRecord(*record, scratch_);
      }
    }
    ends.push_back(scratch_.size());
  }
  for (size_t i = 0, begin = 0; i < ends.size(); begin = ends[i++]) {
    answers[i].record = std::string_view(scratch_).substr(begin, ends[i] - begin);
  }
  context_.outbox.Send(from, message);
}

void Donor::OnSlotPull(NodeId from, const SlotPull& pull) {
  // Or each new pull could wait behind abandoned ones until it is abandoned too.
  std::erase_if(sweeps_, [&](const Sweep& sweep) {
    return sweep.filler == from && sweep.pull.id < pull.oldest_awaited;
  });
  if (sweeps_.size() < kSweepsMax) sweeps_.push_back({from, pull});
}

SlotPart Donor::NextPart(SlotAsk& ask, Epoch first_epoch, size_t bytes, GatherList& records,
                         std::vector<CopySpan>& spans) {
  const PullCursor from = ask.cursor;
  const Copy* copy = BestCopy(ask.slot, ask.since, first_epoch);
  if (copy == nullptr) return Refuse(ask, spans);
  // An incomplete copy keeps every tombstone, so it too knows all that has changed.
  const Version horizon = copy->IsComplete() ? copy->horizon : copy->since;
  const bool suffices = horizon <= ask.kept && horizon < ask.since;
  const Version after = suffices ? horizon : Version{};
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
  const bool ended = copy->records->Export(ask.cursor.position, bytes, {after, ask.since}, records);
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
  size_t bytes = std::min<size_t>(chunk_bytes_, pull.bytes);
  if (!context_.store.CanShare()) bytes = std::min(bytes, kGatheredChunkBytesMax);

  // Looking for a copy can apply entries to any slot, which would spoil the lists made before it.
  for (const SlotAsk& ask : std::span(pull.asks).subspan(sweep.next_ask)) {
    BestCopy(ask.slot, ask.since, pull.first_epoch);
  }
  ListedChunk listed{{.id = pull.id, .index = sweep.chunks_sent++}};
  SlotChunk& chunk = listed.chunk;
  size_t bytes_listed = 0;
  size_t cost = 0;
  size_t change_sweeps = 0;
  while (sweep.next_ask < pull.asks.size() && bytes_listed < bytes && cost < kRecordsPerChunkMax) {
    GatherList& records = listed.records.emplace_back();
    chunk.parts.push_back(NextPart(pull.asks[sweep.next_ask], pull.first_epoch,
                                   bytes - bytes_listed, records, chunk.spans));
    if (const Slot slot = chunk.parts.back().slot; IsTornForARecovery(slots_, slot)) {
      chunk.torn.push_back(slot);
    }
    bytes_listed += records.Bytes();
    cost += records.RecordCount() *
            (records.Bytes() < SlotLog::kTinySegmentBytes ? kCostOfCopyingARecord : 1);
    if (chunk.parts.back().status == SlotPart::Status::kMore) break;
    ++sweep.next_ask;
    // An empty log costs nothing to search.
    const PullCursor& end = chunk.parts.back().next;
    if (end.after != Version{} && end.position != LogCursor{}) ++change_sweeps;
    if (change_sweeps == kChangeSweepsPerChunkMax) break;
  }
  // Dead records count too, or a slot full of them could keep a pull going for long.
  pull.bytes -= std::min<size_t>(std::max(bytes, bytes_listed), pull.bytes);
  chunk.last = pull.bytes == 0 || sweep.next_ask == pull.asks.size();
  flow_.Spend(static_cast<int64_t>(bytes_listed));
  const NodeId filler = sweep.filler;
  if (chunk.last) sweeps_.pop_front();
  context_.outbox.SendChunk(filler, std::move(listed));
}

}  // namespace gimbal
