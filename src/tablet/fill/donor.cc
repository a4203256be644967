#include "tablet/fill/donor.h"

#include <algorithm>
#include <span>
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

// A chunk is merged in one slice, so this bounds its records. Those of a part that is too small to
// be a segment count several times, since they are copied one by one.
constexpr size_t kRecordsPerChunkMax = 1024;
constexpr size_t kCostOfCopyingARecord = 4;
constexpr size_t kCostOfBuildingASlot = 64;

// When the shard has to gather the records itself.
constexpr size_t kGatheredChunkBytesMax = 32 * 1024;

// Such a pull gets no answer, since a refusal could pass for a loss. The map is on its way, or the
// old records are on theirs into a new copy.
bool ComesTooEarly(const SlotTable& slots, const auto& pull) {
  return std::ranges::any_of(pull.asks, [&](const auto& ask) {
    const SlotState& state = slots[ask.slot];
    return (ask.recovered > state.recovered && !Planted("donor.needs_no_voids")) ||
           (slots.IsAbsorbing() && state.copy != nullptr && state.copy->absorbed != nullptr);
  });
}

// 0 if the filler needs the whole copy.
Version ChangesSufficeAfter(const Copy& copy, const SlotAsk& ask) {
  // An incomplete copy keeps every tombstone, so it too knows all that has changed.
  const Version horizon = copy.IsComplete() ? copy.horizon : copy.since;
  if (horizon == Version{} || horizon > ask.kept || horizon >= ask.since) return {};
  return ask.kept_through < ask.since ? std::max(horizon, ask.kept_through) : horizon;
}

void AppendPath(const Context& context, const SlotStore& records, Record page, std::string goal,
                std::string& out) {
  if (page.key.space != KeySpace::kPage || page.key.bytes.size() != PageKey::kBytes) return;
  CollectionId id;
  page.key.bytes.copy(id.data(), id.size());
  // The bound also ends a loop among the pages of a torn collection.
  while (out.size() <= kKeyReplyBytesMax) {
    const std::optional<PageNumber> number = context.next_page(page.value, goal);
    const auto next = number ? records.Find(PageKey(id, *number).key()) : std::nullopt;
    if (!next) return;
    page = *next;
    AppendRecord(page, out);
  }
}

}  // namespace

bool Donor::Reaches(SlotState& state, Copy& copy, Version since) {
  // A filler's `since` has committed, which may be news here.
  return Planted("donor.need_not_reach_since") ||
         state.TakeTo(copy, ProvenCommit::OfLog(since), context_.events);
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

void Donor::OnKeyPull(NodeId from, const KeyPull& pull) {
  if (ComesTooEarly(slots_, pull)) return;
  Prefetcher prefetcher(slots_, SlotStore::Purpose::kFind);
  for (const KeyAsk& ask : pull.asks) {
    if (prefetcher.IsFull()) prefetcher.Fetch();
    prefetcher.Add(ask.slot, {ask.key, ask.space});
  }
  prefetcher.Fetch();
  Message message{KeyReply{.id = pull.id}};
  auto& answers = std::get<KeyReply>(message).answers;
  // Of each answer's record, and of its path.
  std::vector<std::pair<size_t, size_t>> ends;
  scratch_.clear();
  for (const KeyAsk& ask : pull.asks) {
    if (scratch_.size() > kKeyReplyBytesMax) break;
    const Copy* copy = BestCopy(ask.slot, ask.since);
    answers.push_back({.since = copy == nullptr ? ask.since : copy->since});
    const auto record = copy == nullptr ? std::nullopt : copy->records->Find({ask.key, ask.space});
    if (record) AppendRecord(*record, scratch_);
    const size_t record_end = scratch_.size();
    if (record && !ask.goal.empty()) {
      AppendPath(context_, *copy->records, *record, std::string(ask.goal), scratch_);
    }
    ends.emplace_back(record_end, scratch_.size());
  }
  const std::string_view all = scratch_;
  for (size_t i = 0, begin = 0; i < ends.size(); begin = ends[i++].second) {
    const auto [record_end, path_end] = ends[i];
    answers[i].record = all.substr(begin, record_end - begin);
    answers[i].path = all.substr(record_end, path_end - record_end);
  }
  context_.outbox.Send(from, message);
}

void Donor::OnSlotPull(NodeId from, const SlotPull& pull) {
  if (ComesTooEarly(slots_, pull)) return;
  // Or each new pull could wait behind abandoned ones until it is abandoned too.
  std::erase_if(sweeps_, [&](const Sweep& sweep) {
    return sweep.filler == from && sweep.pull.id < pull.oldest_awaited;
  });
  if (sweeps_.size() < kSweepsMax) sweeps_.push_back({from, pull});
  const Tablet* tablet = context_.map.FindTablet(pull.asks.front().slot);
  is_pressed_ = tablet == nullptr || HasItsLastCopy(context_.map, *tablet);
}

bool Donor::GoesAsSegments(const SlotAsk& ask) {
  const Copy* copy = ask.segment_bytes == 0 ? nullptr : BestCopy(ask.slot, ask.since);
  return copy != nullptr && copy->IsComplete() && ChangesSufficeAfter(*copy, ask) == Version{};
}

size_t Donor::NextChunkBytes(const Sweep& sweep, bool as_segments) const {
  const SlotPull& pull = sweep.pull;
  size_t most = context_.chunk_bytes.records;
  if (as_segments) {
    most = std::min<size_t>(context_.chunk_bytes.segments, pull.asks[sweep.next_ask].segment_bytes);
  }
  if (!context_.store.CanShare()) most = std::min(most, kGatheredChunkBytesMax);
  // A small remainder would cut a segment, which the shard then has to read.
  const bool is_last_but_one = as_segments && pull.bytes > most && pull.bytes < most + most / 2;
  return is_last_but_one ? pull.bytes / 2 : std::min<size_t>(most, pull.bytes);
}

SlotPart Donor::NextPart(SlotAsk& ask, size_t bytes, GatherList& records) {
  const PullCursor from = ask.cursor;
  const Copy* copy = BestCopy(ask.slot, ask.since);
  if (copy == nullptr) {
    Mark("donor.refused");
    return {.status = SlotPart::Status::kRefused, .slot = ask.slot, .from = from};
  }
  const Version after = ChangesSufficeAfter(*copy, ask);
  if (after != Version{}) Mark("donor.sent_only_changes");
  if (ask.cursor.copy != copy->id ||
      (ask.cursor.after != after && !Planted("donor.sweep_outlives_its_horizon"))) {
    ask.cursor = {.copy = copy->id, .after = after};
    // Only the log's order shows what a copy gains while it fills, and skips what has not changed.
    const bool any_order = copy->IsComplete() || Planted("donor.sweeps_by_hash_while_filling");
    if (any_order && after == Version{} && !GoesAsSegments(ask)) {
      ask.cursor.position = copy->records->StartOfSweepByHash();
    }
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
      .commit = std::max(slots_[ask.slot].CommitOf(*copy), copy->thinned_through)};
}

void Donor::Work() {
  Sweep& sweep = sweeps_.front();
  SlotPull& pull = sweep.pull;
  // Looking for a copy can apply entries to any slot, which would spoil the lists made before it.
  for (const SlotAsk& ask : std::span(pull.asks).subspan(sweep.next_ask)) {
    BestCopy(ask.slot, ask.since);
  }
  const bool as_segments = GoesAsSegments(pull.asks[sweep.next_ask]);
  const size_t bytes = NextChunkBytes(sweep, as_segments);
  ListedChunk listed{{.id = pull.id, .index = sweep.chunks_sent++, .is_paced = true}};
  SlotChunk& chunk = listed.chunk;
  size_t bytes_listed = 0;
  size_t cost = 0;
  size_t change_sweeps = 0;
  while (sweep.next_ask < pull.asks.size() && bytes_listed < bytes && cost < kRecordsPerChunkMax) {
    if (GoesAsSegments(pull.asks[sweep.next_ask]) != as_segments) break;
    GatherList& records = listed.records.emplace_back();
    chunk.parts.push_back(NextPart(pull.asks[sweep.next_ask], bytes - bytes_listed, records));
    bytes_listed += records.Bytes();
    cost += records.RecordCount() *
            (records.Bytes() < SlotLog::kTinySegmentBytes ? kCostOfCopyingARecord : 1);
    if (as_segments && records.Bytes() > 0) cost += kCostOfBuildingASlot;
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
  const NodeId filler = sweep.filler;
  if (chunk.last) sweeps_.pop_front();
  context_.outbox.SendChunk(filler, std::move(listed));
}

}  // namespace gimbal
