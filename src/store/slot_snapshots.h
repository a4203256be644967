#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <list>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "store/memory/memory_pool.h"
#include "store/record/record.h"

namespace gimbal {

class SlotStore;

// Names one step of a snapshot. Step 0 opens it, and needs no version.
struct SnapshotCursor {
  // Chosen by the reader, to tell its snapshots from those of others.
  uint64_t reader = 0;
  uint64_t step = 0;
  Version version{};
};

struct SnapshotStep {
  enum class Outcome : uint8_t {
    kMore,
    kLast,
    // The reader must discard what it has of the slot, and begin again.
    kGone,
    // The same, because writes came faster than it read.
    kNoRoom,
    // The slot has not all arrived at this server yet.
    kFilling,
  };

  Outcome outcome = Outcome::kGone;
  Version version{};
  // How far the scan of the index has come.
  uint32_t position = 0;
  // Lasts until the snapshots are next used, or the slot changes.
  std::string_view records;
};

// Reads slots as of one version each, in steps, while writes go on. A snapshot scans the index, and
// passes over records that are newer than its version. A record that is about to be replaced ahead
// of the scan is set aside, and goes out with the next step. See journal/slot-snapshots.md.
//
// Invariant: each of the users' records and pages that the slot had at that version has been given,
// or is set aside, or is still in the slot at or after the scan's position; and only one of those.
//
// A snapshot never holds a write up. If what is set aside outgrows its limit, the snapshot ends.
class SlotSnapshots {
 public:
  explicit SlotSnapshots(MemoryPool& pool) : pool_(pool) {}
  ~SlotSnapshots();

  // The slot must have every write up to `version`, and no later one.
  SnapshotStep Open(SlotStore& slot, uint64_t reader, Version version, Instant now);
  // The latest step may be asked for again. The one after the last frees the snapshot.
  SnapshotStep Continue(const SlotStore& slot, const SnapshotCursor& cursor, Instant now);

  // Ends those whose readers have left, and gives memory back as the pool fills.
  void Tick(Instant now);

  // For a slot that has snapshots: this user's record or page is about to leave it.
  void OnLeaving(const SlotStore& slot, const Record& record);
  void EndAllOf(const SlotStore& slot);

 private:
  struct Snapshot {
    SlotStore* slot = nullptr;
    uint64_t reader = 0;
    Version version{};
    Instant read_at;
    // The hash at which the scan goes on; nothing once it has ended.
    std::optional<uint32_t> position = 0;
    // Runs of records, none empty.
    std::deque<std::string> set_aside;
    bool lacked_room = false;
    // The step that was taken last, and what it gave.
    uint64_t step = 0;
    std::string records;
    bool was_last = false;
  };
  using List = std::list<Snapshot>;

  List::iterator Find(const SlotStore& slot, uint64_t reader);
  void End(List::iterator snapshot);
  void TakeStep(Snapshot& snapshot);
  static SnapshotStep LatestStepOf(const Snapshot& snapshot);
  void DropFirstRun(Snapshot& snapshot);
  void KeepWithinLimit();

  MemoryPool& pool_;
  // The one that was read longest ago comes first.
  List open_;
  // Of a slot that took only one step.
  std::string only_records_;
};

}  // namespace gimbal
