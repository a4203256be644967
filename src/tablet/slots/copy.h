#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "store/slot_store.h"
#include "tablet/context.h"
#include "wire/log_messages.h"

namespace gimbal {

// Until when a member of some epoch may be answering reads, on this shard's clock.
struct GivenPromise {
  NodeId holder;
  Instant until;
};
using GivenPromises = std::vector<GivenPromise>;

struct Copy;

// Told of every change to a shard's copies but for pulled records, so that it can keep them on
// disk.
class CopyWatcher {
 public:
  virtual ~CopyWatcher() = default;

  virtual void OnStarted(Copy& copy) = 0;
  virtual void OnApplied(const Copy& copy, const Entry& entry) = 0;
  // `installed` or `through` has changed.
  virtual void OnAdvanced(const Copy& copy) = 0;
  // Unless `by_pulling`, the watcher has been told of all that the copy holds.
  virtual void OnCompleted(const Copy& copy, bool by_pulling) = 0;
  // It has left the table.
  virtual void OnDropped(const Copy& copy) = 0;
  // `rests_on` has changed.
  virtual void OnRestsOn(const Copy& copy) = 0;
  // The slot has entered or left SlotTable::torn() or SlotTable::suspects().
  virtual void OnTorn(Slot slot) = 0;
};

// What a shard has of one slot: the outcome of every write after `since`, up to `through`. It is
// exact as of `through` but for keys that a later committed write has changed. Of those it may have
// a newer committed record or, until a sweep has ended, none. So it answers for a key only together
// with its pending entries, and while it holds its promises.
//
// While the shard is a member, a Replica holds the log and keeps `through`. Once sealed the copy
// stands alone with its part of that log, to be taken into a later epoch or to serve as a donor.
struct Copy {
  // Unique in the shard, and never 0.
  uint64_t id = 0;
  Epoch installed{};
  Version since{};
  Version through{};
  std::unique_ptr<SlotStore> records;
  // If set, the copy is complete and yet has the tombstone of every deletion after this commit
  // point, so it can tell a member that was away all that has changed since.
  Version horizon{};
  // The slot has had no write after this one, as far as the copy goes.
  Version last_write{};
  // The slot's last write before the copy began; see RestsOn(). For the decider of a recovery it is
  // the point that it has chosen to go on from, and 0 until then. It is `began` if one point cannot
  // say what it chose.
  Version rests_on = kUnknownWrite;
  // `rests_on` is known, and the copy began so lately that a sound disk may not have that write
  // yet.
  bool is_young = false;

  // Its `since` when it first went into a recovery, and 0 before.
  Version began{};

  // Null without a disk.
  CopyWatcher* watcher = nullptr;
  // The watcher's note of its latest image on disk.
  struct Saved {
    uint64_t run = 0;
    uint64_t image_at = 0;
  } saved;
  Slot slot = 0;
  // It came from disk, and has not been taken into an epoch since.
  bool loaded = false;
  // It was loaded after a crash, so entries that the member acknowledged may be missing.
  bool lacks_tail = false;

  // None of the slot's pending entries can have committed without this shard's knowing: only owners
  // commit, and it has been the owner ever since they were ordered.
  bool sole_owner = false;

  // Only while sealed.
  std::vector<Entry> pending;
  std::shared_ptr<const GivenPromises> promises;

  // A copy that could not be carried on, which stays a donor of its own: mixing the two would
  // revive keys deleted in between.
  std::unique_ptr<Copy> older;

  // The records of a complete older copy that reached `since`, while they are moved into `records`
  // a slice at a time. When all have been, this copy is complete.
  std::unique_ptr<SlotStore> absorbed;
  LogCursor absorbed_through{};
  // For an unfinished copy that a newer one replaces: what it had pulled is erased up to here.
  LogCursor dropped_through{};

  bool IsComplete() const { return since == Version{}; }
  // An older copy that ends here or later has every write that this one lacks.
  Version RestsOn() const { return std::min(rests_on, since); }
  // `since`, for a later recovery. That may choose other writes below `began`, so what an
  // unfinished copy has pulled from there does not count.
  Version SinceForALaterRecovery() const;
  // A key that it does not find may yet be at a donor.
  bool MayLackKeys() const { return !IsComplete() && absorbed == nullptr; }
  std::optional<Record> Find(const Key& key) const {
    std::optional<Record> record = records->Find(key);
    return record || absorbed == nullptr ? record : absorbed->Find(key);
  }
  size_t NeededBytes() const {
    return records->NeededBytes() + (absorbed == nullptr ? 0 : absorbed->NeededBytes());
  }

  // The complete copy that comes next, but for those that interrupted fills have left in between.
  Copy* CompleteOlder() const {
    Copy* copy = older.get();
    while (copy != nullptr && copy->MayLackKeys() && !copy->loaded) copy = copy->older.get();
    return copy != nullptr && copy->IsComplete() ? copy : nullptr;
  }

  // The latest commit point that CatchUp() can take a sealed copy to.
  Version Reach() const;

  // Where a sealed copy's log ends, with its pending entries. No later write of its epoch has been
  // acknowledged. If it lacks its tail, that is known only of the end of the epoch.
  Version LogEnd() const;

  // Sets the horizon, if the copy is complete and has none.
  void RememberDeletions();
  void ForgetDeletions();

  // Takes `new_since` once everything after it has been merged.
  void Extend(Version new_since);

  // For the decider of a recovery; see `rests_on`.
  void RestOn(Version chosen);

  // After `installed` or `through` has changed.
  void NoteAdvance() const {
    if (watcher != nullptr) watcher->OnAdvanced(*this);
  }

  // Stores a committed entry.
  void Apply(const Entry& entry, TabletEvents& events);

  // For a sealed copy: applies its pending entries up to a commit point. False if it missed the
  // epoch of that point, in which case it may lack entries, and hold abandoned ones.
  bool CatchUp(Version commit, TabletEvents& events);
};

}  // namespace gimbal
