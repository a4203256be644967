#include "tablet/fill/tombstone_bound.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "wire/memory_limits.h"

namespace gimbal {
namespace {

// Measuring looks at every slot that is being filled. So it is done this often, and whenever the
// server has grown by this share of its budget.
constexpr Duration kMeasuringInterval = 1s;
constexpr size_t kMeasuringStepShare = 256;

// Up to this share of the budget, a server's tombstones are not worth any trouble.
constexpr size_t kNegligibleShare = 64;
// A server is short of room when writes may take less than this share of its budget.
constexpr size_t kShortOfRoomShare = 8;
// Of what a copy still lacks. The largest move that is granted leaves more room than this.
constexpr size_t kManyTombstonesShare = 16;

// Writes wait for a fill that lacks no more than comes in a second or two, while it gets on.
constexpr size_t kWorthAwaitingBytesMax = 256 * kMiB;
constexpr Duration kGetsOnFor = 1s;

// For each tick: more than a shard can be sent in that time, and a few milliseconds of work.
constexpr size_t kErasedBytesMax = 8 * kMiB;
constexpr size_t kBytesPerErasedRecord = 512;

bool AreNegligible(const MemoryPool& pool) {
  return pool.TombstoneBytes() <= pool.Budget() / kNegligibleShare;
}

// If the tombstones are in the slot that is being pulled, nothing may come back before the fill
// ends. Then it keeps as much room as it lacks, which lasts if they come more slowly than records.
bool IsPressed(const MemoryPool& pool, const SlotTable& table, const Fill& fill) {
  const uint64_t many = *fill.bytes_lacking / kManyTombstonesShare;
  if (fill.tombstone_bytes <= many) return false;
  const auto has_many = [&](Slot slot) { return TombstoneBytes(table, {slot, slot}) > many; };
  return pool.Room() < pool.Budget() / kShortOfRoomShare ||
         (pool.Room() < *fill.bytes_lacking &&
          std::ranges::any_of(fill.tablet.slots.Each(), has_many));
}

// A filler's span of the log is a copy of its writes only together with a donor's older ones. But a
// member that has crashed has taken its copy with it, and is one of the two crashes that a write
// must survive. Only its witness can prove that. One that is silent, or whose connections were
// reset, may come back, and so may any from a disk.
bool NeedsNoSpan(const Context& context, const SlotTable& table, const Tablet& tablet) {
  const ClusterMap& map = context.map;
  const auto has_crashed = [&](NodeId node) {
    const ServerInfo* server = map.FindServer(node.server);
    return (server != nullptr && server->has_died && !server->has_saved &&
            server->absence == PlannedAbsence::kNone) ||
           Planted("fill.takes_the_silent_for_crashed");
  };
  if (table.HasADisk() || tablet.IsRecovering() || map.CountCompleteCopies(tablet) == 0 ||
      !std::ranges::all_of(tablet.absentees, has_crashed)) {
    return false;
  }
  Nodes others = tablet.absentees;
  for (const NodeId member : tablet.members) {
    if (!Includes(tablet.filling, member)) others.push_back(member);
  }
  if (others.size() < kCopies) return false;
  const size_t machines = map.CountMachines(others);
  others.push_back(context.self);
  return machines >= std::min(kCopies, map.CountMachines(others));
}

}  // namespace

uint64_t TombstoneBytes(const SlotTable& table, SlotRange slots) {
  uint64_t bytes = 0;
  for (const Slot slot : slots.Each()) {
    const Copy& copy = *table[slot].copy;
    const bool outgrew_the_old =
        copy.older == nullptr || copy.older->NeededBytes() < copy.NeededBytes();
    if (copy.MayLackKeys() && outgrew_the_old) bytes += copy.records->TombstoneBytes();
  }
  return bytes;
}

void NoteProgress(Context& context, const Fill& fill) {
  if (fill.is_pressed && fill.bytes_lacking <= kWorthAwaitingBytesMax &&
      !AreNegligible(context.pool)) {
    context.pool.ExpectRoomUntil(context.clock.Now() + kGetsOnFor);
  }
}

void TombstoneBound::Tick(Instant now) {
  const MemoryPool& pool = context_.pool;
  used_when_measured_ = std::min(used_when_measured_, pool.Used());
  if (!fills_.AnyIncomplete()) {
    Publish(0);
  } else if (now >= next_measuring_at_ ||
             pool.Used() > used_when_measured_ + pool.Budget() / kMeasuringStepShare) {
    next_measuring_at_ = now + kMeasuringInterval;
    used_when_measured_ = pool.Used();
    Measure();
    Judge();
  }
  // Whether a fill ends smaller goes by its size, and the last deletions are not in that yet.
  if (published_ > 0 && !pool.IsOverrun()) context_.pool.AwaitOverrunUntil(now + kGetsOnFor);
  EraseSome();
}

void TombstoneBound::Measure() {
  size_t bytes = 0;
  for (auto& [ref, fill] : fills_.all()) {
    fill.tombstone_bytes = fill.slots_incomplete == 0 ? 0 : TombstoneBytes(slots_, ref.slots);
    bytes += fill.tombstone_bytes;
  }
  Publish(bytes);
}

void TombstoneBound::Publish(size_t bytes) {
  if (bytes != published_)
    context_.pool.AddTombstoneBytes(bytes - std::exchange(published_, bytes));
}

void TombstoneBound::Judge() {
  const MemoryPool& pool = context_.pool;
  double spare = kFullnessForAnyCopy * static_cast<double>(pool.Budget()) -
                 static_cast<double>(pool.Committed() + pool.Incoming() + pool.Awaited());
  for (auto& [ref, fill] : fills_.all()) {
    const Tablet* tablet = fills_.Lineage(fill);
    fill.is_pressed = fill.bytes_lacking && IsPressed(pool, slots_, fill);
    fill.is_crowded_out = false;
    if (fill.tombstone_bytes == 0 || tablet == nullptr) continue;
    if (fills_.StandsIn(fill)) {
      fill.wants_its_size = !AreNegligible(pool);
      if (!fill.wants_its_size || !fill.bytes_lacking) continue;
      // It ends if that frees memory, or while it still can once they have a quarter of the room.
      const double growth =
          static_cast<double>(*fill.bytes_lacking) - static_cast<double>(fill.tombstone_bytes);
      const bool is_crowding = 3 * pool.TombstoneBytes() > pool.Room() &&
                               fill.tombstone_bytes > *fill.bytes_lacking / kManyTombstonesShare;
      fill.is_crowded_out = is_crowding && growth > std::max(spare, 0.0);
      if (growth > 0 && (!is_crowding || fill.is_crowded_out)) continue;
      Mark("fill.stopped_standing_in");
      spare -= std::max(growth, 0.0);
      fill.stands_in_no_more = true;
      fill.next_size_query_at = context_.clock.Now();
    } else if (fill.waits_for_memory && pool.Room() < pool.Budget() / kShortOfRoomShare &&
               pool.TombstoneBytes() > pool.Budget() / kMeasuringStepShare &&
               tablet->epoch == ref.epoch && NeedsNoSpan(context_, slots_, *tablet)) {
      GiveUpTombstones(fill);
    }
  }
}

void TombstoneBound::GiveUpTombstones(const Fill& fill) {
  for (const Slot slot : fill.tablet.slots.Each()) {
    Copy& copy = *slots_[slot].copy;
    if (!copy.MayLackKeys() || copy.CompleteOlder() != nullptr ||
        copy.records->TombstoneBytes() == 0) {
      continue;
    }
    Mark("fill.gave_up_its_tombstones");
    copy.ShrinkToItsLastWrite();
    erasing_.insert(slot);
  }
  if (!erasing_.empty() && !Planted("fill.glimpses_outlive_their_tombstones")) {
    slots_.glimpses().Clear();
  }
}

void TombstoneBound::EraseSome() {
  for (size_t cost = 0; !erasing_.empty() && cost < kErasedBytesMax;) {
    const Copy* copy = slots_[*erasing_.begin()].copy.get();
    bool ended = copy == nullptr || !copy->MayLackKeys() || !copy->has_needless_tombstones;
    if (!ended) {
      SlotStore& records = *copy->records;
      const auto size = [&] {
        return records.TombstoneBytes() + records.IndexSize() * kBytesPerErasedRecord;
      };
      const size_t before = size();
      ended = records.EraseTombstones(copy->since);
      cost += before - size() + kBytesPerErasedRecord;
    }
    if (ended) erasing_.erase(erasing_.begin());
  }
}

}  // namespace gimbal
