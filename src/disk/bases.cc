#include "disk/bases.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// The first query is nearly always answered. The last interval is for shards that have no disks.
constexpr Duration kQueryIntervalMin = 50ms;
constexpr Duration kQueryIntervalMax = 1600ms;

// Each holder answers with 24 bytes a slot, on the links that writes use. Asked about all at once,
// they would overflow a slow link's queue. So the next batch waits for an answer to the last, and
// is twice as large. A copy that has writes to lose goes with the next batch in any case.
constexpr size_t kSlotsInFirstBatch = 256;
constexpr size_t kSlotsPerBatchMax = 1024;
constexpr Duration kBatchPatience = 200ms;

// The only holder of the base may be the one that is down. Its disk may well have it, and the
// writes on top must not be left out for longer than any disk may lag.
constexpr Duration kWaitBesideALoss = 400ms;

bool HasLostADonor(Slot slot, const ClusterMap& map) {
  const Tablet* tablet = map.FindTablet(slot);
  return tablet != nullptr && !Planted("disk.awaits_the_word_of_the_dead") &&
         std::ranges::any_of(tablet->donors, [&](NodeId one) { return !map.IsLive(one.server); });
}

}  // namespace

void Bases::Await(const Copy& copy) {
  const Instant now = context_.clock.Now();
  if (batch_.empty()) next_query_at_ = now;
  query_interval_ = kQueryIntervalMin;
  awaited_.push_back({NameOf(copy), now});
}

Copy* Bases::Waiting(const Awaited& awaited) const {
  Copy* copy = FindCopy(slots_, awaited.copy);
  return copy != nullptr && copy->saved.base != Copy::Base::kSynced ? copy : nullptr;
}

void Bases::Keep(Copy& copy, Copy::Base base, item::Kept& kept) const {
  if (std::exchange(copy.saved.base, base) == Copy::Base::kAwaited) {
    kept.copies.push_back(NameOf(copy));
  }
}

// Between runs the copies' next images will say it.
void Bases::Log(const item::Kept& kept) {
  if (kept.copies.empty() || stream_.run() == 0) return;
  stream_.Add(kept);
  if (Planted("disk.vouches_for_a_provisional_copy")) return;
  // Without this item a load gives back none of their writes.
  for (const CopyName& name : kept.copies) {
    FindCopy(slots_, name)->saved.last_write_ends_at = stream_.position();
  }
}

void Bases::OnReply(NodeId from, const SyncReply& reply) {
  if (awaited_.empty()) return;
  const auto is_of_the_batch = [&](const SyncedPoint& one) { return batch_.contains(one.point); };
  if (from.server != context_.self.server && std::ranges::any_of(reply.points, is_of_the_batch)) {
    batch_.clear();
    next_query_at_ = context_.clock.Now();
  }
  item::Kept kept;
  for (const SyncedPoint& synced : reply.points) {
    const LogPoint& point = synced.point;
    for (const Slot slot : point.slots.Each()) {
      for (Copy* copy = slots_[slot].copy.get(); copy != nullptr; copy = copy->older.get()) {
        if (copy->saved.since == point.version) Keep(*copy, Copy::Base::kSynced, kept);
      }
    }
  }
  Log(kept);
}

void Bases::Advance(Instant now) {
  if (now < NextDeadline()) return;
  std::erase_if(awaited_, [&](const Awaited& awaited) { return Waiting(awaited) == nullptr; });
  // Writes that may lie above a gap are better than none: a recovery can join or salvage them.
  item::Kept kept;
  for (const Awaited& awaited : awaited_) {
    const Duration waited = now - awaited.since;
    if (waited < kWaitBesideALoss || Planted("disk.spans_stay_provisional")) break;
    if (waited < kDiskLagAlarm && !HasLostADonor(awaited.copy.slot, context_.map)) continue;
    Mark("disk.base_is_overdue");
    Keep(*Waiting(awaited), Copy::Base::kOverdue, kept);
  }
  Log(kept);
  if (AskNextBatch()) {
    next_query_at_ = now + query_interval_;
    query_interval_ = std::min(2 * query_interval_, kQueryIntervalMax);
  } else {
    next_query_at_ = now + kBatchPatience;
  }
  const auto first = std::ranges::upper_bound(awaited_, now - kDiskLagAlarm, {}, &Awaited::since);
  if (first == awaited_.end()) return;
  next_query_at_ =
      std::min({next_query_at_, first->since + kDiskLagAlarm, now + kWaitBesideALoss / 2});
}

// An install may come before its map, whose earlier members are then the ones to ask.
bool Bases::AskNextBatch() {
  std::map<const Tablet*, SyncQuery> queries;
  batch_.clear();
  batch_size_ = std::clamp(2 * batch_size_, kSlotsInFirstBatch, kSlotsPerBatchMax);
  for (Awaited& awaited : awaited_) {
    if (awaited.is_asked) continue;
    const Copy& copy = *Waiting(awaited);
    const Slot slot = copy.slot;
    const Version since = copy.saved.since;
    if (batch_.size() >= batch_size_ && copy.last_write <= since) continue;
    awaited.is_asked = true;
    awaited.first_asked_at = std::min(awaited.first_asked_at, context_.clock.Now());
    std::vector<LogPoint>& points = queries[context_.map.FindTablet(slot)].points;
    points.push_back({{slot, slot}, since});
    batch_.insert(points.back());
  }
  queries.erase(nullptr);
  for (const auto& [tablet, query] : queries) {
    for (const Nodes* holders : {&tablet->members, &tablet->donors}) {
      for (const NodeId holder : *holders) {
        if (context_.map.IsLive(holder.server)) context_.outbox.Send(holder, query);
      }
    }
  }
  if (!std::ranges::all_of(awaited_, &Awaited::is_asked)) return false;
  for (Awaited& awaited : awaited_) awaited.is_asked = false;
  batch_.clear();
  batch_size_ = 0;
  return true;
}

bool Bases::AnyOverdue() const {
  return std::ranges::any_of(awaited_, [&](const Awaited& awaited) {
    const Copy* copy = Waiting(awaited);
    const SlotState& state = slots_[awaited.copy.slot];
    return copy != nullptr && copy->saved.base == Copy::Base::kOverdue &&
           state.replica != nullptr && state.copy.get() == copy &&
           awaited.first_asked_at <= context_.clock.Now() - kDiskLagAlarm;
  });
}

}  // namespace gimbal
