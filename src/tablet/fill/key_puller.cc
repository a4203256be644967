#include "tablet/fill/key_puller.h"

#include <algorithm>
#include <iterator>

#include "base/marks.h"
#include "tablet/slots/prefetcher.h"

namespace gimbal {
namespace {

// For a whole server. A burst of misses enlarges the next batch instead of multiplying messages,
// and spacing the batches evenly makes a miss wait a fraction of a round trip, not a whole one.
constexpr int kBatchesPerRoundTrip = 4;
// Only reached when a donor has stopped answering.
constexpr size_t kBatchesInFlightMax = 64;
// About 100 microseconds of a donor's time.
constexpr size_t kKeysPerBatchMax = 256;

constexpr Duration kPatienceMin = 50ms;
constexpr Duration kPatienceMax = 800ms;

// Stands for "absent": any real record of the key, or deletion, is newer.
constexpr Version kAbsentVersion{1};

}  // namespace

KeyPuller::KeyPuller(Context& context, SlotTable& slots, Fills& fills, int shards)
    : context_(context),
      slots_(slots),
      fills_(fills),
      donors_(context),
      batches_per_round_trip_(std::max(kBatchesPerRoundTrip / shards, 1)),
      patience_(kPatienceMin) {}

void KeyPuller::Want(Slot slot, const Key& key) {
  const uint64_t hash = HashOf(key);
  if (!wanted_.emplace(slot, hash).second && !Planted("key_pull.asks_for_each_request")) {
    Mark("key_pull.shared");
    return;
  }
  const SlotState& state = slots_[slot];
  queued_.push_back(
      {state.replica->ref(), slot, key.space, std::string(key.bytes), hash, state.copy->since});
}

Fill* KeyPuller::StillNeeds(const Wanted& wanted) {
  Fill* fill = fills_.Find(wanted.tablet);
  if (fill == nullptr || Planted("key_pull.merges_after_complete")) return fill;
  return slots_[wanted.slot].copy->IsComplete() ? nullptr : fill;
}

void KeyPuller::Finish(const Wanted& wanted) {
  wanted_.erase({wanted.slot, wanted.hash});
  context_.events.OnKeyPulled(wanted.slot, wanted.hash);
}

Instant KeyPuller::NextDeadline() const {
  if (queued_.empty() || batches_.size() >= kBatchesInFlightMax) return Instant::max();
  if (queued_.size() >= kKeysPerBatchMax) return last_sent_at_;
  return last_sent_at_ + round_trip_ / batches_per_round_trip_;
}

void KeyPuller::Advance() {
  if (queued_.empty()) return;
  const Instant now = context_.clock.Now();
  while (NextDeadline() <= now) SendBatch(now);
}

// The oldest key chooses the donor, and every other key that the donor suits goes along.
void KeyPuller::SendBatch(Instant now) {
  Batch batch{.sent_at = now};
  for (Wanted& wanted : std::exchange(queued_, {})) {
    Fill* fill = StillNeeds(wanted);
    if (fill == nullptr) {
      Finish(wanted);
      continue;
    }
    const Tablet* lineage = fills_.Lineage(*fill);
    if (batch.keys.empty()) {
      const auto donor = lineage == nullptr ? std::nullopt : donors_.Pick(*lineage, wanted.refused);
      if (!donor) {
        unanswerable_.push_back(std::move(wanted));
        continue;
      }
      batch.donor = *donor;
      ++fill->counts.priority_pulls;
    } else if (batch.keys.size() == kKeysPerBatchMax || lineage == nullptr ||
               Includes(wanted.refused, batch.donor) ||
               (wanted.tablet != batch.keys.front().tablet &&
                !donors_.IsGood(*lineage, batch.donor))) {
      queued_.push_back(std::move(wanted));
      continue;
    }
    ++fill->counts.priority_keys;
    ++fill->misses[wanted.slot - wanted.tablet.slots.first];
    fill->missed_since_sorted = true;
    batch.keys.push_back(std::move(wanted));
  }
  if (batch.keys.empty()) return;

  Message message{KeyPull{.id = ++batches_sent_}};
  for (const Wanted& wanted : batch.keys) {
    std::get<KeyPull>(message).asks.push_back(
        {wanted.slot, wanted.space, wanted.key, wanted.since});
  }
  Mark("key_pull.sent");
  context_.outbox.Send(batch.donor, message);
  donors_.OnAsked(batch.donor);
  last_sent_at_ = now;
  batches_.emplace(batches_sent_, std::move(batch));
}

void KeyPuller::OnReply(NodeId from, const KeyReply& reply) {
  const auto found = batches_.find(reply.id);
  if (found == batches_.end() || found->second.donor != from) return;
  Batch batch = std::move(batches_.extract(found).mapped());
  donors_.OnAnswered(from);

  // Follows the link rather than the hiccups: down quickly, up slowly.
  const Duration sample = context_.clock.Now() - batch.sent_at;
  round_trip_ = round_trip_ == Duration{} ? std::min<Duration>(sample, 1ms)
                : sample < round_trip_    ? (round_trip_ + sample) / 2
                                          : round_trip_ + round_trip_ / 32;
  patience_ = std::clamp(4 * sample, kPatienceMin, kPatienceMax);

  Prefetcher prefetcher(slots_, SlotStore::Purpose::kMerge);
  for (const Wanted& wanted : batch.keys) {
    if (!prefetcher.IsFull()) prefetcher.Add(wanted.slot, {wanted.key, wanted.space});
  }
  prefetcher.Fetch();
  for (size_t i = 0; i < batch.keys.size(); ++i) {
    if (i < reply.answers.size()) {
      Settle(std::move(batch.keys[i]), from, reply.answers[i]);
    } else {
      queued_.push_back(std::move(batch.keys[i]));
    }
  }
}

void KeyPuller::Settle(Wanted wanted, NodeId donor, const KeyAnswer& answer) {
  if (StillNeeds(wanted) == nullptr) {
    Mark("key_pull.reply_came_too_late");
    return Finish(wanted);
  }
  if (context_.pool.Used() + answer.record.size() >= context_.pool.Budget()) {
    return unanswerable_.push_back(std::move(wanted));
  }
  SlotStore& records = *slots_[wanted.slot].copy->records;
  const Key key{wanted.key, wanted.space};
  std::string_view bytes = answer.record;
  if (const auto record = TakeRecord(bytes); record && record->key == key) {
    records.Merge(*record);
    return Finish(wanted);
  }
  if (answer.since == Version{} || Planted("key_pull.takes_unseen_for_absent")) {
    Mark("key_pull.absent");
    records.Merge({.key = key, .version = kAbsentVersion, .type = ValueType::kTombstone});
    return Finish(wanted);
  }
  if (answer.since < wanted.since) {
    Mark("key_pull.went_on_to_an_older_donor");
    wanted.since = answer.since;
    wanted.refused.clear();
  } else {
    wanted.refused.push_back(donor);
  }
  queued_.push_back(std::move(wanted));
}

void KeyPuller::Tick(Instant now) {
  for (const Wanted& wanted : std::exchange(unanswerable_, {})) Finish(wanted);
  const Duration patience = patience_;
  while (!batches_.empty() && now - batches_.begin()->second.sent_at >= patience) {
    Batch batch = std::move(batches_.extract(batches_.begin()).mapped());
    donors_.OnTimedOut(batch.donor);
    patience_ = std::min(patience * 2, kPatienceMax);
    // Those whose requests are still waiting will be wanted again.
    for (const Wanted& wanted : batch.keys) Finish(wanted);
  }
  if (batches_.empty() && !fills_.AnyIncomplete()) donors_.Forget();
}

}  // namespace gimbal
