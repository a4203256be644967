#pragma once

#include <gtest/gtest.h>

#include "disk/memory_folder.h"
#include "disk/scribe.h"
#include "disk/shard_disk.h"
#include "store/outcome_floor.h"

namespace gimbal {

inline constexpr size_t kValueBytes = 10'000;

// One shard's disk, whose slots the test writes as commits would.
class SavingShard final : Clock, Outbox, TabletEvents {
 public:
  SavingShard(MemoryPool& pool, MemoryFolder& folder, size_t slots = 1,
              DiskLimits limits = {.slack_bytes = kMiB})
      : slots_(slots),
        store_(pool),
        context_{{ServerId{1}}, *this, *this, pool, store_, map_, *this},
        scribe_(folder, queue_, rooms_found_, kMiB),
        disk(context_, tablets_, "s1", {folder, queue_, limits}) {}

  // A value of no bytes deletes the keys.
  void Write(size_t first, size_t end, size_t value_bytes) {
    const ValueType type = value_bytes == 0 ? ValueType::kTombstone : ValueType::kString;
    for (size_t key = first; key < end; ++key) {
      const auto slot = static_cast<Slot>(key % slots_);
      if (tablets_.slots()[slot].copy == nullptr) tablets_.slots().StartCopy(slot, Version{});
      Copy& copy = *tablets_.slots()[slot].copy;
      Entry entry{slot, Next(copy.through)};
      AppendRecord({{std::to_string(key)}, std::string(value_bytes, 'v'), entry.version, type},
                   entry.records);
      copy.Apply(entry, *this);
      copy.through = entry.version;
    }
  }

  // Slot 0 gets a copy that lacks every write so far. The older image of an idle slot keeps all
  // that follows in the files.
  void BeginToFill() {
    tablets_.slots().StartCopy(1, Version{});
    tablets_.slots().StartCopy(0, StartOf(Epoch{2}));
    disk.On(NodeId{}, SyncReply{{{.point = {{0, 0}, StartOf(Epoch{2})}}}});
  }

  // It has pulled these keys, and is complete.
  void EndFill(size_t first, size_t end) {
    Copy& copy = *tablets_.slots()[0].copy;
    for (size_t key = first; key < end; ++key) {
      copy.records->Merge(
          {{std::to_string(key)}, std::string(kValueBytes, 'v'), StartOf(Epoch{1})});
    }
    copy.Extend(Version{});
  }

  // Stores outcomes in slot 0 that expire in 75 s. Returns the last one's version.
  Version WriteOutcomes(size_t count) {
    if (tablets_.slots()[0].copy == nullptr) tablets_.slots().StartCopy(0, Version{});
    Copy& copy = *tablets_.slots()[0].copy;
    for (; count > 0; --count) {
      Entry entry{0, Next(copy.through)};
      const std::string name = std::to_string(static_cast<uint64_t>(entry.version));
      AppendRecord({{name, KeySpace::kOnce},
                    std::string(kValueBytes, 'v'),
                    entry.version,
                    ValueType::kString,
                    wall + 75'000},
                   entry.records);
      copy.Apply(entry, *this);
      copy.through = entry.version;
      if (count % 50 == 1) Idle(4ms);
    }
    return copy.through;
  }

  // Logs a floor over the outcomes up to that one, and erases them.
  void Forget(Version through) {
    Copy& copy = *tablets_.slots()[0].copy;
    Entry entry{0, Next(copy.through)};
    const std::string floor = OutcomeFloor{through, wall + 75'000}.Encoded();
    AppendRecord({OutcomeFloor::kKey, floor, entry.version}, entry.records);
    copy.Apply(entry, *this);
    copy.through = entry.version;
    ForgetOutcomes(*copy.records);
  }

  // A turn of a shard that is never idle.
  void BusyTurn(Duration time) {
    now_ += time;
    while (store_.HasWork()) store_.Work();
    store_.PublishGarbage();
    disk.Advance(now_);
    if (disk.HasUrgentWork()) disk.Work();
    scribe_.WriteQueued();
  }

  void Idle(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      BusyTurn(2ms);
      while (disk.HasWork()) disk.Work();
    }
  }

  void Close() {
    disk.Close();
    for (int turn = 0; turn < 10'000 && !disk.IsClosed(); ++turn) Idle(2ms);
    EXPECT_TRUE(disk.IsClosed());
  }

  Tablets& tablets() { return tablets_; }

  WallMs wall = 1;

 private:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return wall; }
  void Send(NodeId, const Message&) override {}
  void OnCommitted(Slot, Version, ProvenCommit) override {}
  void OnKeyPulled(Slot, uint64_t) override {}
  void OnChanged(SlotRange) override {}
  void OnNews() override {}

  const size_t slots_;
  Instant now_{1h};
  Store store_;
  ClusterMap map_;
  Context context_;
  Tablets tablets_{context_, 1};
  BlockQueue queue_;
  static inline Scribe::RoomsFound rooms_found_;
  Scribe scribe_;

 public:
  ShardDisk disk;
};

}  // namespace gimbal
