#include "tablet/fill/key_puller.h"

#include <algorithm>
#include <span>

#include "base/marks.h"
#include "tablet/slots/prefetcher.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// For a whole server. A burst of misses enlarges the next batch instead of multiplying messages,
// and spacing the batches evenly makes a miss wait a fraction of a round trip, not a whole one.
constexpr int kBatchesPerRoundTrip = 4;
// Only reached when a donor has stopped answering.
constexpr size_t kBatchesInFlightMax = 64;
// About 100 microseconds of a donor's time.
constexpr size_t kKeysPerBatchMax = 256;
// Some 300,000 ordinary keys: several for each request that may wait.
constexpr size_t kWantedBytesMax = size_t{64} * 1024 * 1024;

// About a second of a busy shard's misses.
constexpr size_t kMissedLatelyMax = 64 * 1024;
// To pull a larger record again would cost more than storing it does.
constexpr size_t kGlimpseBytesMax = 2048;
// Glimpses that are kept for requests may take one part in this many of the shard's share of the
// memory, and always a few of the largest values.
constexpr size_t kKeptGlimpsesShare = 64;
constexpr size_t kKeptGlimpseBytesMin = size_t{4} * 1024 * 1024;

constexpr Duration kPatienceMin = 50ms;
constexpr Duration kPatienceMax = 800ms;

// A generation of absent keys may take one part in this many of the shard's share of the memory.
constexpr size_t kAbsentKeysShare = 32;

// A holder that is back may refuse until it has seen the map, and sealed its old epoch.
constexpr Duration kReturnTime = 300ms;
constexpr std::string_view kUnlikelyKey = "\x01 is this slot lost?";

}  // namespace

KeyPuller::KeyPuller(Context& context, SlotTable& slots, Fills& fills, int shards)
    : context_(context),
      slots_(slots),
      fills_(fills),
      donors_(context),
      batches_per_round_trip_(std::max(kBatchesPerRoundTrip / shards, 1)),
      absent_bytes_max_(context.pool.Budget() / shards / kAbsentKeysShare),
      glimpse_bytes_max_(
          std::max(kKeptGlimpseBytesMin, context.pool.Budget() / shards / kKeptGlimpsesShare)),
      patience_(kPatienceMin) {}

void KeyPuller::Want(Slot slot, const MissedKey& key, Use use) {
  if (!wanted_.emplace(slot, key.hash()).second && !Planted("key_pull.asks_for_each_request")) {
    Mark("key_pull.shared");
    return;
  }
  const SlotState& state = slots_[slot];
  // A capped fill is in no hurry, so the key is likelier to be read again before it comes.
  const Tablet* tablet = context_.map.FindTablet(slot);
  const bool worth_storing = WasMissedLately(key) || use == Use::kLasting || tablet == nullptr ||
                             context_.map.RateMaxOf(*tablet) != 0;
  Wanted wanted{
      state.replica->ref(), slot, key, use, worth_storing, state.copy->since, state.copy->id,
      state.copy->shrunk_to};
  wanted_bytes_ += wanted.MemoryBytes();
  Enqueue(std::move(wanted));
}

bool KeyPuller::IsFull() const { return wanted_bytes_ >= kWantedBytesMax; }

void KeyPuller::Enqueue(Wanted&& wanted) {
  if (wanted.given_up) return;
  if (queued_.size() < kKeysPerBatchMax) return queued_.push_back(std::move(wanted));
  backlog_.push_back(std::move(wanted));
}

bool KeyPuller::WasMissedLately(const MissedKey& key) {
  missed_lately_.resize(kMissedLatelyMax);
  const auto mark = static_cast<uint8_t>(key.hash() >> 56 | 1);
  return std::exchange(missed_lately_[key.hash() % kMissedLatelyMax], mark) == mark;
}

Fill* KeyPuller::StillNeeds(const Wanted& wanted) {
  Fill* fill = fills_.Find(wanted.tablet);
  if (fill == nullptr || Planted("key_pull.merges_after_complete")) return fill;
  const Copy& copy = *slots_[wanted.slot].copy;
  if (copy.shrunk_to != wanted.shrunk_to && !Planted("key_pull.outlives_a_tombstone"))
    return nullptr;
  return copy.IsComplete() || copy.id != wanted.copy ? nullptr : fill;
}

void KeyPuller::Finish(const Wanted& wanted) {
  if (!wanted.given_up) {
    wanted_.erase({wanted.slot, wanted.missed.hash()});
    wanted_bytes_ -= wanted.MemoryBytes();
  }
  context_.events.OnKeyPulled(wanted.slot, wanted.missed.hash());
}

void KeyPuller::Retire(Batches& from, Batches::iterator batch) {
  batch->keys.clear();
  retired_.splice(retired_.begin(), from, batch);
}

Instant KeyPuller::NextDeadline() const {
  if (queued_.empty() || batches_.size() >= kBatchesInFlightMax) return Instant::max();
  if (queued_.size() >= kKeysPerBatchMax) return last_sent_at_;
  return last_sent_at_ + round_trip_ / batches_per_round_trip_;
}

void KeyPuller::EndGlimpses(bool requests_are_queued) {
  const bool wanted = requests_are_queued || keep_glimpses_until_;
  if (!wanted || slots_.glimpses().bytes() > glimpse_bytes_max_) slots_.glimpses().Clear();
}

void KeyPuller::Advance() {
  if (queued_.empty()) return;
  const Instant now = context_.clock.Now();
  while (NextDeadline() <= now) SendBatch(now);
}

void KeyPuller::SendBatch(Instant now) {
  if (retired_.empty()) retired_.emplace_back();
  Batch& batch = retired_.front();
  batch.keys.swap(queued_);
  ChooseDonorAndKeys(batch);
  for (; !backlog_.empty() && queued_.size() < kKeysPerBatchMax; backlog_.pop_front()) {
    queued_.push_back(std::move(backlog_.front()));
  }
  if (batch.keys.empty()) return;

  auto& pull = std::get<KeyPull>(pull_);
  pull.id = batch.id = ++batches_sent_;
  pull.asks.clear();
  for (const Wanted& wanted : batch.keys) {
    const Key key = wanted.missed.key();
    pull.asks.push_back({wanted.slot, key.space, key.bytes, wanted.since,
                         slots_[wanted.slot].recovered, wanted.missed.goal()});
  }
  Mark("key_pull.sent");
  context_.outbox.Send(batch.donor, pull_);
  donors_.OnAsked(batch.donor);
  last_sent_at_ = batch.sent_at = now;
  batches_.splice(batches_.end(), retired_, retired_.begin());
}

// The oldest key chooses the donor, and every other key that the donor suits goes along.
void KeyPuller::ChooseDonorAndKeys(Batch& batch) {
  size_t taken = 0;
  for (Wanted& wanted : batch.keys) {
    Fill* fill = StillNeeds(wanted);
    if (fill == nullptr) {
      Finish(wanted);
      continue;
    }
    if (taken == 0) {
      const Tablet* lineage = fills_.Lineage(*fill);
      const auto donor = lineage == nullptr ? std::nullopt : donors_.Pick(*lineage, wanted.refused);
      if (!donor) {
        if (lineage != nullptr) ConfirmDoubtedLoss(*fill, wanted.slot);
        unanswerable_.push_back(std::move(wanted));
        continue;
      }
      batch.donor = *donor;
      ++fill->counts.priority_pulls;
    } else if (!Suits(batch, wanted, *fill)) {
      queued_.push_back(std::move(wanted));
      continue;
    }
    ++fill->counts.priority_keys;
    ++fill->misses[wanted.slot - wanted.tablet.slots.first];
    fill->missed_since_sorted = true;
    if (Wanted& place = batch.keys[taken++]; &place != &wanted) place = std::move(wanted);
  }
  batch.keys.erase(batch.keys.begin() + static_cast<ptrdiff_t>(taken), batch.keys.end());
}

bool KeyPuller::Suits(const Batch& batch, const Wanted& wanted, const Fill& fill) const {
  if (Includes(wanted.refused, batch.donor)) return false;
  if (wanted.tablet == batch.keys.front().tablet) return true;
  const Tablet* lineage = fills_.Lineage(fill);
  return lineage != nullptr && donors_.IsGood(*lineage, batch.donor);
}

void KeyPuller::OnReply(NodeId from, const KeyReply& reply) {
  // Batches time out in the order of their ids.
  const bool is_late = !overdue_.empty() && reply.id <= overdue_.back().id;
  Batches& batches = is_late ? overdue_ : batches_;
  const auto batch = std::ranges::find(batches, reply.id, &Batch::id);
  if (batch == batches.end() || batch->donor != from) return;
  if (!is_late) donors_.OnAnswered(from);
  NoteRoundTrip(context_.clock.Now() - batch->sent_at);

  const size_t answered = std::min(reply.answers.size(), batch->keys.size());
  Prefetcher prefetcher(slots_, SlotStore::Purpose::kMerge);
  for (size_t fetched = 0, settled = 0; settled < answered;) {
    for (; fetched < answered && !prefetcher.IsFull(); ++fetched) {
      const Wanted& wanted = batch->keys[fetched];
      if (wanted.worth_storing) prefetcher.Add(wanted.slot, wanted.missed.key());
    }
    prefetcher.Fetch();
    for (; settled < fetched; ++settled) Settle(batch->keys[settled], from, reply.answers[settled]);
  }
  for (Wanted& wanted : std::span(batch->keys).subspan(answered)) Enqueue(std::move(wanted));
  Retire(batches, batch);
}

// Follows the link rather than the hiccups: down quickly, up slowly.
void KeyPuller::NoteRoundTrip(Duration sample) {
  round_trip_ = round_trip_ == Duration{} ? std::min<Duration>(sample, 1ms)
                : sample < round_trip_    ? (round_trip_ + sample) / 2
                                          : round_trip_ + round_trip_ / 32;
  patience_ = std::clamp(4 * sample, kPatienceMin, kPatienceMax);
}

void KeyPuller::Settle(Wanted& wanted, NodeId donor, const KeyAnswer& answer) {
  Fill* fill = StillNeeds(wanted);
  if (fill == nullptr) {
    Mark("key_pull.reply_came_too_late");
    return Finish(wanted);
  }
  const Copy& copy = *slots_[wanted.slot].copy;
  const Key key = wanted.missed.key();
  std::string_view bytes = answer.record;
  std::optional<Record> record = TakeRecord(bytes);
  if (record && record->key == key) {
    if (fill->waits_for_memory || answer.record.size() > context_.pool.RoomForCopies()) {
      Mark("key_pull.lacked_room");
      if (Planted("key_pull.needs_room")) return unanswerable_.push_back(std::move(wanted));
      slots_.glimpses().Add(copy.id, wanted.missed.hash(), answer.record);
      if (wanted.use == Use::kLasting) keep_glimpses_until_ = context_.clock.Now() + kHoldMax;
    } else if (record->version > slots_[wanted.slot].CommitOf(copy) &&
               !Planted("key_pull.stores_what_is_ahead")) {
      // The log brings it. A copy must have no write after its `through`, which may be a cut.
      Mark("key_pull.was_ahead_of_the_log");
      slots_.glimpses().Add(copy.id, wanted.missed.hash(), answer.record);
    } else if (!wanted.worth_storing && answer.record.size() <= kGlimpseBytesMax) {
      Mark("key_pull.glimpsed");
      slots_.glimpses().Add(copy.id, wanted.missed.hash(), answer.record);
    } else {
      const size_t needed_before = copy.records->NeededBytes();
      copy.records->Merge(*record);
      fill->NoteStored(*slots_[copy.slot].copy, needed_before);
      StorePath(*fill, wanted.slot, answer.path);
    }
    return Finish(wanted);
  }
  if (answer.since == Version{} || Planted("key_pull.takes_unseen_for_absent")) {
    Mark("key_pull.absent");
    fill->doubted.erase(wanted.slot);
    slots_.absent_keys().Add(copy.id, key, absent_bytes_max_);
    return Finish(wanted);
  }
  if (answer.since < wanted.since) {
    Mark("key_pull.went_on_to_an_older_donor");
    wanted.since = answer.since;
    // This donor has seen no write to the page, but may have seen one to a page below it.
    if (!Planted("key_pull.takes_a_path_from_an_older_donor")) wanted.missed.SetGoal({});
    wanted.refused.clear();
  } else {
    wanted.refused.push_back(donor);
  }
  Enqueue(std::move(wanted));
}

void KeyPuller::StorePath(Fill& fill, Slot slot, std::string_view path) {
  if (path.empty() || path.size() > context_.pool.RoomForCopies()) return;
  const Copy& copy = *slots_[slot].copy;
  while (const std::optional<Record> page = TakeRecord(path)) {
    if (page->version > slots_[slot].CommitOf(copy)) return;
    if (copy.Find(page->key)) continue;
    Mark("key_pull.brought_a_path");
    const size_t needed_before = copy.records->NeededBytes();
    copy.records->Merge(*page);
    fill.NoteStored(*slots_[copy.slot].copy, needed_before);
  }
}

// Any key shows whether the holders reach back to the slot's beginning, if it is not found sooner.
void KeyPuller::AskAboutDoubtedSlots(Instant now) {
  if (!fills_.AnyIncomplete() || Planted("loss.stays_in_doubt")) return;
  size_t asked = 0;
  for (auto& [tablet, fill] : fills_.all()) {
    if (now - fill.doubted_at < kReturnTime) continue;
    std::erase_if(fill.doubted, [&](Slot slot) { return slots_[slot].copy->IsComplete(); });
    for (const Slot slot : fill.doubted) {
      if (++asked > kKeysPerBatchMax) return;
      Want(slot, MissedKey(Key{kUnlikelyKey}), Use::kOnce);
    }
  }
}

void KeyPuller::ConfirmDoubtedLoss(Fill& fill, Slot slot) {
  if (!fill.doubted.contains(slot) || context_.clock.Now() - fill.doubted_at < kReturnTime ||
      Planted("loss.stays_in_doubt")) {
    return;
  }
  Mark("key_pull.confirmed_a_loss");
  fills_.SetLost(fill, slot, true);
}

void KeyPuller::Tick(Instant now) {
  slots_.absent_keys().Tick(now);
  if (keep_glimpses_until_ && now >= *keep_glimpses_until_) keep_glimpses_until_.reset();
  for (const Wanted& wanted : std::exchange(unanswerable_, {})) Finish(wanted);
  const Duration patience = patience_;
  while (!batches_.empty() && now - batches_.front().sent_at >= patience) {
    // The patience, which all donors share, grows only if this donor was already shunned. One
    // donor's first silence says nothing about the others.
    const NodeId donor = batches_.front().donor;
    const bool was_silent = donors_.IsShunned(donor);
    if (donors_.OnTimedOut(donor, batches_.front().sent_at) && was_silent) {
      patience_ = std::min(patience * 2, kPatienceMax);
    }
    // Those whose requests are still waiting will be wanted again.
    for (Wanted& wanted : batches_.front().keys) {
      Finish(wanted);
      wanted.given_up = true;
    }
    overdue_.splice(overdue_.end(), batches_, batches_.begin());
  }
  // By then no request waits for the answer any more.
  while (!overdue_.empty() &&
         (now - overdue_.front().sent_at > kHoldMax || overdue_.size() > kBatchesInFlightMax)) {
    Retire(overdue_, overdue_.begin());
  }
  AskAboutDoubtedSlots(now);
  if (!batches_.empty() || fills_.AnyIncomplete()) return;
  donors_.Forget();
  retired_.clear();
  wanted_.rehash(0);
  missed_lately_ = std::vector<uint8_t>();
}

}  // namespace gimbal
