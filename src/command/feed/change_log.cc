#include "command/feed/change_log.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/marks.h"

namespace gimbal::feed {
namespace {

// A reply has at most 16 MiB, and may have begun with other writes.
constexpr size_t kKeptWriteBytesMax = size_t{13} << 20;
// What the allocator adds to a write, and what a slot's deque takes beyond its writes.
constexpr size_t kBytesPerAllocation = 24;
constexpr size_t kBytesPerSlot = 700;
constexpr size_t kDroppedPerSlice = 128;

}  // namespace

void ChangeLog::OnPeersDemand(uint64_t demand) {
  if (demand > highest_demand_ && !Planted("feed.newcomers_keep_nothing")) RaiseDemand(demand);
}

void ChangeLog::RaiseDemand(uint64_t demand) {
  context_.feed_demand = highest_demand_ = demand;
  wanted_until_ = context_.clock.Now() + kWantedFor;
}

size_t ChangeLog::BytesOf(const Write& write) {
  return sizeof write + sizeof(ListId) + write.excerpt.bytes.capacity() + kBytesPerAllocation;
}

// It gives way to data and to repairs, but a reader that keeps up can follow a full server.
size_t ChangeLog::Limit() const {
  if (!IsOn()) return 0;
  const MemoryPool& pool = context_.pool;
  const size_t spare = pool.Awaited() > 0 ? 0 : pool.Room() / 4;
  return std::clamp(spare, pool.Budget() / 256, pool.Budget() / 16) / shards_;
}

void ChangeLog::KeepEntries(ListId list, const Copy& copy, std::span<const Entry> entries,
                            Version commit) {
  // What the earlier ones of these entries have written.
  std::map<std::pair<KeySpace, std::string_view>, Record> unstored;
  const Entry* noted = entries.data();
  Version after = copy.last_write;
  for (const Entry& entry : entries) {
    std::optional<Excerpt> excerpt = ExcerptOf(entry, [&](const Key& key) {
      for (; noted != &entry; ++noted) {
        for (std::string_view run = noted->records; const auto record = TakeRecord(run);) {
          unstored[{record->key.space, record->key.bytes}] = *record;
        }
      }
      const auto found = unstored.find({key.space, key.bytes});
      return found == unstored.end() ? copy.Find(key) : found->second;
    });
    const Version through = &entry == &entries.back() ? commit : entry.version;
    // Without one it is a hole, but a reader that has got the write elsewhere can go on from it.
    if (!excerpt) after = entry.version;
    Keep(list, {entry.version, {after, through}, std::move(excerpt).value_or(Excerpt{})});
    after = through;
  }
}

void ChangeLog::KeepUndecided(const Copy& copy) {
  if (copy.loaded || copy.pending.empty() || Planted("feed.leaves_inherited_edits_to_fillers"))
    return;
  KeepEntries(UndecidedOf(copy.slot), copy, copy.pending, copy.pending.back().version);
}

void ChangeLog::Keep(ListId list, Write write) {
  const size_t limit = Limit();
  if (BytesOf(write) > std::min(limit, kKeptWriteBytesMax)) return;
  const auto [place, is_first] = writes_.try_emplace(list);
  // An old copy may catch up after a newer one has begun, or apply what an outcome has told of.
  if (Write* last = is_first ? nullptr : &place->second.back();
      last != nullptr && last->alone_in.through >= write.version) {
    Version& through = last->alone_in.through;
    if (last->version == write.version) through = std::max(through, write.alone_in.through);
    return;
  }
  // The rest of a limit that has shrunk is left to Work().
  const size_t goal = std::max(limit, bytes_);
  bytes_ += BytesOf(write) + (is_first ? kBytesPerSlot : 0);
  place->second.push_back(std::move(write));
  order_.push_back(list);
  while (bytes_ > goal) DropOldest();
}

void ChangeLog::DropOldest() {
  const auto place = writes_.find(order_.front());
  order_.pop_front();
  bytes_ -= BytesOf(place->second.front());
  place->second.pop_front();
  if (!place->second.empty()) return;
  writes_.erase(place);
  bytes_ -= kBytesPerSlot;
}

void ChangeLog::Work() {
  for (size_t i = 0; i < kDroppedPerSlice && HasWork(); ++i) DropOldest();
}

void ChangeLog::OnCopyEnding(const Copy& copy) {
  KeepUndecided(copy);
  if (copy.loaded || copy.last_write >= copy.through || Planted("feed.forgets_freed_copies"))
    return;
  *std::ranges::min_element(lulls_[copy.slot]) = {copy.last_write, copy.through};
}

Version ChangeLog::PassLulls(Slot slot, Version position) const {
  const SlotState& state = slots_[slot];
  const auto freed = lulls_.find(slot);
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    const auto pass = [&](Version after, Version through) {
      if (position < after || position >= through) return;
      position = through;
      has_moved = true;
    };
    for (const Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
      if (!copy->loaded) pass(copy->last_write, state.CommitOf(*copy));
    }
    if (freed == lulls_.end()) continue;
    for (const auto& [after, through] : freed->second) pass(after, through);
  }
  return position;
}

Version ChangeLog::Read(Slot slot, Version position, Visitor visit) const {
  const SlotState& state = slots_[slot];
  // The reader may have writes that the recovery gave up.
  if (position < StartOf(state.recovered) && !Planted("feed.passes_a_recovery")) return position;
  if (state.replica != nullptr && state.copy->last_write <= position) {
    return std::max(position, state.CommitOf(*state.copy));
  }
  const auto found = writes_.find(slot);
  if (found == writes_.end()) return PassLulls(slot, position);
  const std::deque<Write>& writes = found->second;
  auto next = std::ranges::partition_point(
      writes, [&](const Write& write) { return write.alone_in.through <= position; });
  for (; next != writes.end(); ++next) {
    if (next->alone_in.after > position) position = PassLulls(slot, position);
    if (next->alone_in.after > position && !Planted("feed.passes_a_hole")) return position;
    const bool is_new = next->version > position;
    position = std::max(position, next->alone_in.through);
    if (is_new && !visit(next->version, next->excerpt)) return position;
  }
  return PassLulls(slot, position);
}

std::optional<Version> ChangeLog::CommittedBeyondAHole(Slot slot, Version position) const {
  const auto found = writes_.find(slot);
  if (found == writes_.end()) return std::nullopt;
  const std::deque<Write>& writes = found->second;
  const auto next = std::ranges::upper_bound(writes, position, {}, &Write::version);
  if (next == writes.end() || !next->IsHole()) return std::nullopt;
  const Version end = EndOf(EpochOf(next->version));
  return std::prev(std::ranges::upper_bound(writes, end, {}, &Write::version))->version;
}

Version ChangeLog::ReadUndecided(Slot slot, Version position, Version committed, Visitor visit) {
  const SlotState& state = slots_[slot];
  if (committed <= position || position < StartOf(state.recovered)) return position;
  for (const Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
    const auto kept = writes_.find(UndecidedOf(slot));
    const bool is_kept = kept != writes_.end() && kept->second.back().version >= committed;
    if (!is_kept && std::ranges::count(copy->pending, committed, &Entry::version) > 0)
      KeepUndecided(*copy);
  }
  const auto found = writes_.find(UndecidedOf(slot));
  if (found == writes_.end()) return position;
  const std::deque<Write>& writes = found->second;
  const auto last = std::ranges::lower_bound(writes, committed, {}, &Write::version);
  if (last == writes.end() || last->version != committed) return position;
  // Those before it in its own log have committed too. Another log's may have been abandoned.
  auto next = last;
  for (; next->alone_in.after > position; --next) {
    if (next == writes.begin() || std::prev(next)->version != next->alone_in.after) return position;
  }
  const auto end = Planted("feed.shows_undecided_writes") ? writes.end() : std::next(last);
  for (; next != end; ++next) {
    position = next->version;
    if (!visit(position, next->excerpt)) break;
  }
  return position;
}

}  // namespace gimbal::feed
