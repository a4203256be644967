#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/proven_commit.h"
#include "base/time.h"
#include "store/slot_builder.h"
#include "store/slot_store.h"
#include "tablet/context.h"
#include "wire/log_messages.h"

namespace gimbal {

// Until when a member of some epoch may be answering reads, on this shard's clock.
struct GivenPromise {
  NodeId holder;
  Instant until;
  // As in OpenPromise.
  Duration overdue{};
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
  virtual void OnThinned(const Copy& copy, std::string_view keys) = 0;
  // `installed` or `through` has changed.
  virtual void OnAdvanced(const Copy& copy) = 0;
  // Unless `by_pulling`, the watcher has been told of all that the copy holds.
  virtual void OnCompleted(const Copy& copy, bool by_pulling) = 0;
  // It has left the table.
  virtual void OnDropped(const Copy& copy) = 0;
};

// What a shard has of one slot, which is one span of its log: the outcome of every write after
// `since`, up to `through`, and of none later. It may also have some older records. It answers for
// a key only together with its pending entries, and while it holds its promises.
//
// While the shard is a member, a Replica holds the log and keeps `through`. Once sealed the copy
// stands alone with its part of that log, to be taken into a later epoch or to serve as a donor.
struct alignas(kCacheLineBytes) Copy {
  static constexpr Version kNoCeiling{~uint64_t{0}};

  // Unique in the shard, and never 0.
  uint64_t id = 0;
  Epoch installed{};
  Version since{};
  Version through{};
  std::unique_ptr<SlotStore> records;
  // If set, the copy is complete and yet has the tombstone of every deletion after this commit
  // point, so it can tell a member that was away all that has changed since.
  Version horizon{};
  // The commit point at which the slot had its last write, as far as the copy goes.
  Version last_write{};

  // Null without a disk.
  CopyWatcher* watcher = nullptr;
  // Whether the disks have the writes up to `saved.since`; see disk/bases.h.
  enum class Base : uint8_t { kSynced, kAwaited, kOverdue };
  // The watcher's note of its latest image on disk.
  struct Saved {
    uint64_t run = 0;
    uint64_t image_at = 0;
    Version since{};
    Base base = Base::kSynced;
    // The stream has the copy as far as `last_write` before this position.
    mutable uint64_t last_write_ends_at = 0;
  } saved;
  Slot slot = 0;
  // It came from disk, and has not been taken into an epoch since.
  bool loaded = false;
  // It was loaded after a crash, so entries that the member acknowledged may be missing.
  bool lacks_tail = false;

  // None of the slot's pending entries can have committed without this shard's knowing: none is
  // guarded, and it has been the owner ever since they were ordered.
  bool sole_owner = false;

  // Every write uses the fields so far, which fill two cache lines, and none of the rest.

  // The slot's voids as of `installed`, without their slots. They are kept for a map that has to be
  // made anew from the disks.
  Voids voids;
  // Every write that was acknowledged before then is at or below `through`.
  WallMs as_of = 0;
  // A recovery has given up what came after this in the copy's log; see LimitTo().
  Version ceiling = kNoCeiling;
  // It must stay as it is, since a cut may be chosen from what it is now.
  bool frozen = false;

  // How much of its memory came by pulling, and not by the log.
  size_t pulled_bytes = 0;
  // Its `since` when that was last raised. What was asked of a donor before then must not be
  // merged, since it may bring a key whose tombstone has gone.
  Version shrunk_to{};
  // From then until a sweep brings others, the tombstones up to `since` may be erased.
  bool has_needless_tombstones = false;

  // It may lack the records that writes up to this commit point have replaced. So it is whole only
  // together with those writes; see tablet/fill/thinning.h.
  Version thinned_through{};
  // The size of the records that replaced those. Unknown if it was loaded from disk that way.
  std::optional<size_t> replacing_bytes;
  // How far its log has been searched for such writes, to thin the copy below it.
  LogCursor compared_through{};
  // What the two needed together when the first changes came; 0 until then.
  size_t bytes_with_the_old = 0;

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

  // The successor of `records`, while a sweep builds one. Here it only counts as memory.
  std::weak_ptr<const SlotBuilder> arriving;

  bool IsComplete() const { return since == Version{}; }
  bool IsThinned() const { return thinned_through > through; }
  // It has writes that were given up, or was thinned for them, so it is no donor and is never
  // carried on. Only a ceiling of 0 leaves pending entries above it.
  bool IsVoid() const {
    return std::max(through, thinned_through) > ceiling ||
           (ceiling == Version{} && !pending.empty());
  }
  // A key that it does not find may yet be at a donor.
  bool MayLackKeys() const { return !IsComplete() && absorbed == nullptr; }
  std::optional<Record> Find(const Key& key) const {
    std::optional<Record> record = records->Find(key);
    return record || absorbed == nullptr ? record : absorbed->Find(key);
  }
  size_t NeededBytes() const {
    return records->NeededBytes() + (absorbed == nullptr ? 0 : absorbed->NeededBytes()) +
           ArrivingBytes();
  }
  size_t ArrivingBytes() const { return arriving.expired() ? 0 : arriving.lock()->NeededBytes(); }

  // The next copy that is complete and not void. Interrupted fills may have left others in between.
  Copy* CompleteOlder() const {
    Copy* copy = older.get();
    while (copy != nullptr && (copy->MayLackKeys() || copy->IsVoid())) copy = copy->older.get();
    return copy != nullptr && copy->IsComplete() ? copy : nullptr;
  }

  // The latest commit point that CatchUp() can take a sealed copy to.
  Version Reach() const;
  // The same once it has been loaded after a crash, when only its entries speak for it.
  Version ReachAfterACrash() const;

  // For a sealed copy from before that recovery: takes it to the cut if it can, and never beyond.
  void LimitTo(const Void& given_up, TabletEvents& events);

  // Sets the horizon, if the copy is complete and has none.
  void RememberDeletions();
  void ForgetDeletions();

  // Takes `new_since` once everything after it has been merged.
  void Extend(Version new_since);
  // For a member's incomplete copy: raises `since`, as if it had just joined and had pulled the
  // records that it has.
  void ShrinkToItsLastWrite();

  // Erases the keys of that run, which writes up to `commit` have replaced.
  void Thin(std::string_view keys, Version commit);

  // After `installed` or `through` has changed.
  void NoteAdvance() const {
    if (watcher != nullptr) watcher->OnAdvanced(*this);
  }

  // Stores an entry that has committed in its own epoch.
  void Apply(const Entry& entry, TabletEvents& events);
  // Stores the slot's entries that committed together at the start of an epoch, as one write. Their
  // own versions are no commit points: a member of their epoch may lack them.
  void ApplyInherited(std::span<const Entry> entries, Epoch epoch, TabletEvents& events);

  // For a sealed copy: applies its pending entries up to a commit point. False if it missed the
  // epoch of that point, in which case it may lack entries, and hold abandoned ones; or if it is
  // void, or frozen before that point.
  bool CatchUp(ProvenCommit point, TabletEvents& events);

  // Apply(), but it tells no waiting request.
  void Store(const Entry& entry);
};

}  // namespace gimbal
