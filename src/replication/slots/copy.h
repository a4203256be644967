#pragma once

#include <cstdint>
#include <memory>
#include <variant>
#include <vector>

#include "base/check.h"
#include "base/ids.h"
#include "base/time.h"
#include "protocol/log_messages.h"
#include "replication/context.h"
#include "store/slot_store.h"

namespace gimbal {

// A lease that this shard gave: `holder` may answer reads until `until`, on this shard's clock.
struct GivenLease {
  NodeId holder;
  Instant until;
};
using GivenLeases = std::vector<GivenLease>;

struct Copy;

// Is told of every change to a shard's copies, except for pulled records, so that it can keep the
// copies on disk.
class CopyWatcher {
 public:
  virtual ~CopyWatcher() = default;

  virtual void OnStarted(Copy& copy) = 0;
  virtual void OnApplied(const Copy& copy, const Entry& entry) = 0;
  // The copy's `installed` or `through` has changed.
  virtual void OnAdvanced(const Copy& copy) = 0;
  virtual void OnCompleted(const Copy& copy) = 0;
  // The copy has left the slot table.
  virtual void OnDropped(const Copy& copy) = 0;
};

// What a shard has of one slot: the outcome of every write after `since`, up to Commit(). A key
// that a later committed write has changed is the exception. The copy may have a newer committed
// record of that key or, until its bulk pull has ended, none. So a copy answers for a key only
// together with its pending entries, and only while its replica holds its leases.
//
// A copy is in one of two states. It is active while the shard is a member of the slot's tablet,
// and a Replica then holds its log and its leases. Otherwise it is sealed and holds them itself, to
// be taken into a later epoch or to serve as a donor. A new copy is sealed.
//
// Invariants:
// - since <= Commit(), and no commit point is of a later epoch than `installed`.
// - Only a complete copy has a horizon, and the horizon is not after Commit().
// - A sealed copy's pending entries are of its slot, in rising order, and all after `through`.
// - The `older` copy is sealed, and was started earlier.
struct Copy {
  struct ActiveState {
    // The commit point of the replica. One commit moves it for all of a tablet's slots at once.
    const Version* commit;
  };
  struct SealedState {
    // The entries of this slot that the replica did not know to be committed.
    std::vector<Entry> pending;
    // The leases that a later epoch may have to wait out. The slots of one replica share them.
    std::shared_ptr<const GivenLeases> leases;
    // The copy came from the disk, and has not been active since.
    bool loaded = false;
    // The copy was loaded after a crash, so entries that the member acknowledged may be missing.
    bool lacks_tail = false;
  };

  // Unique in the shard, and never 0.
  uint64_t id = 0;
  // The last epoch in which the copy was active.
  Epoch installed{};
  Version since{};
  // The commit point when the copy was last sealed or caught up. Commit() is the current one.
  Version through{};
  std::unique_ptr<SlotStore> records;
  // If this is set, the copy has the tombstone of every deletion after this commit point. It can
  // then tell a member that was away all that has changed since.
  Version horizon{};

  // Null if the server has no disk.
  CopyWatcher* watcher = nullptr;
  // Where the watcher wrote the latest image of this copy.
  struct Saved {
    uint64_t run = 0;
    uint64_t image_at = 0;
  } saved;
  Slot slot = 0;

  // This shard has been the owner ever since the slot's pending entries were ordered. Only owners
  // commit, so none of those entries can have committed without its knowing.
  bool sole_owner = false;

  std::variant<SealedState, ActiveState> state = SealedState{};

  // An earlier copy that could not be continued. It stays a separate donor, because mixing the two
  // would revive the keys that were deleted in between.
  std::unique_ptr<Copy> older;

  bool IsComplete() const { return since == Version{}; }
  bool IsSealed() const { return std::holds_alternative<SealedState>(state); }
  bool IsLoaded() const { return IsSealed() && sealed().loaded; }
  // The copy must be sealed.
  SealedState& sealed() {
    CHECK(IsSealed());
    return std::get<SealedState>(state);
  }
  const SealedState& sealed() const { return const_cast<Copy*>(this)->sealed(); }

  // The latest commit point whose entries have all been applied.
  Version Commit() const;
  // The latest commit point that CatchUp() can take a sealed copy to.
  Version Reach() const;

  // Sets the horizon, if the copy is complete and has none.
  void RememberDeletions();
  void ForgetDeletions();

  // Lowers `since`. Every write after `new_since` must have been merged.
  void Extend(Version new_since);

  // Call this after changing `installed` or `through`.
  void NoteAdvance() const {
    if (watcher != nullptr) watcher->OnAdvanced(*this);
  }

  // Stores a committed entry.
  void Apply(const Entry& entry, TabletEvents& events);

  // Applies a sealed copy's pending entries up to a commit point. Returns false if the copy missed
  // the epoch of that point, because it may then lack entries and hold abandoned ones.
  bool CatchUp(Version commit, TabletEvents& events);

  void CheckInvariants() const;
};

}  // namespace gimbal
