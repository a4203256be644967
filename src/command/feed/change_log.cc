#include "command/feed/change_log.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/marks.h"

namespace gimbal::feed {
namespace {

constexpr size_t kBlocksDroppedPerSlice = 4;
constexpr size_t kIdleBufferBytesMax = size_t{64} * 1024;

}  // namespace

void ChangeLog::OnPeersDemand(uint64_t demand) {
  if (demand > highest_demand_ && !Planted("feed.newcomers_keep_nothing")) RaiseDemand(demand);
}

void ChangeLog::RaiseDemand(uint64_t demand) {
  context_.feed_demand = highest_demand_ = demand;
  wanted_until_ = context_.clock.Now() + kWantedFor;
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
    const auto find = [&](const Key& key) {
      for (; noted != &entry; ++noted) {
        for (std::string_view run = noted->records; const auto record = TakeRecord(run);) {
          unstored[{record->key.space, record->key.bytes}] = *record;
        }
      }
      const auto found = unstored.find({key.space, key.bytes});
      return found == unstored.end() ? copy.Find(key) : found->second;
    };
    const std::optional<Excerpt> excerpt = ExcerptOf(entry, find, excerpt_buffer_);
    const Version through = &entry == &entries.back() ? commit : entry.version;
    // Without one it is a hole, but a reader that has got the write elsewhere can go on from it.
    if (!excerpt) after = entry.version;
    kept_.Add(list, {entry.version, {after, through}, excerpt.value_or(Excerpt{})},
              [this] { return Limit(); });
    after = through;
  }
  if (excerpt_buffer_.capacity() > kIdleBufferBytesMax) std::string().swap(excerpt_buffer_);
}

void ChangeLog::KeepUndecided(const Copy& copy) {
  if (copy.loaded || copy.pending.empty() || Planted("feed.leaves_inherited_edits_to_fillers"))
    return;
  KeepEntries(UndecidedOf(copy.slot), copy, copy.pending, copy.pending.back().version);
}

void ChangeLog::Work() {
  for (size_t i = 0; i < kBlocksDroppedPerSlice && HasWork(); ++i) kept_.DropOldestBlock();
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
  bool goes_on = true;
  kept_.Visit(slot, position, [&](const Write& next) {
    if (next.alone_in.after > position) position = PassLulls(slot, position);
    if (next.alone_in.after > position && !Planted("feed.passes_a_hole")) return goes_on = false;
    const bool is_new = next.version > position;
    position = std::max(position, next.alone_in.through);
    return goes_on = !is_new || visit(next.version, next.excerpt);
  });
  return goes_on ? PassLulls(slot, position) : position;
}

std::optional<Version> ChangeLog::CommittedBeyondAHole(Slot slot, Version position) const {
  std::optional<Version> hole;
  kept_.Visit(slot, position, [&](const Write& next) {
    if (next.version > position && next.alone_in.after == next.version) hole = next.version;
    return next.version <= position;
  });
  if (!hole) return std::nullopt;
  return kept_.LastUpTo(slot, EndOf(EpochOf(*hole)))->version;
}

Version ChangeLog::ReadUndecided(Slot slot, Version position, Version committed, Visitor visit) {
  const SlotState& state = slots_[slot];
  if (committed <= position || position < StartOf(state.recovered)) return position;
  const ListId list = UndecidedOf(slot);
  for (const Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
    const std::optional<Write> latest = kept_.LastUpTo(list, EndOf(kEpochMax));
    const bool is_kept = latest && latest->version >= committed;
    if (!is_kept && std::ranges::count(copy->pending, committed, &Entry::version) > 0)
      KeepUndecided(*copy);
  }
  // Those before it in its own log have committed too. Another log's may have been abandoned.
  std::optional<Write> first;
  Version last{};
  kept_.Visit(list, position, [&](const Write& next) {
    if (!first || next.alone_in.after != last) first = next;
    last = next.version;
    return last < committed;
  });
  if (last != committed || first->alone_in.after > position) return position;
  kept_.Visit(list, Previous(first->version), [&](const Write& next) {
    position = next.version;
    return visit(position, next.excerpt) &&
           (position < committed || Planted("feed.shows_undecided_writes"));
  });
  return position;
}

}  // namespace gimbal::feed
