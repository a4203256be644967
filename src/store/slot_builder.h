#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "store/index/index_build.h"
#include "store/log/bulk_run.h"
#include "store/slot_store.h"

namespace gimbal {

// Makes the successor of a slot's store, out of a whole copy that arrives in runs. The shard's part
// is in proportion to the segments and not to the records: other threads fill the segments
// (BulkRun) and lay out the index (IndexBuild). See journal/slots-move-as-segments.md.
//
// The predecessor goes on serving and taking writes, and nobody can find a record here. Its records
// are merged in last, so the successor holds exactly what the predecessor would, had it been given
// each run by MergeBulk(). The successor keeps tombstones.
//
// For the shard's thread. If it is destroyed early, the store frees its memory in slices.
class SlotBuilder {
 public:
  SlotBuilder(Store& store, Slot slot);
  ~SlotBuilder();

  SlotBuilder(const SlotBuilder&) = delete;
  SlotBuilder& operator=(const SlotBuilder&) = delete;

  // The records may come in any order, and a key many times. It takes the run's entries, and the
  // blocks that it has been lent, which must have been filled.
  void Add(BulkRun& run);
  size_t NeededBytes() const;

  // After the last run: offers the index to another thread, which must then take all its steps.
  // If `delegate` returns false, Work() takes them.
  void Seal(absl::FunctionRef<bool(const std::shared_ptr<IndexBuild>&)> delegate);
  // False while it waits for that thread.
  bool CanWork() const { return stage_ != Stage::kAwaitingTheIndex || index_->IsDone(); }
  // One slice, always with the same predecessor. The last returns the successor, which must take
  // the predecessor's place before that changes again. A cursor of a sweep along the predecessor's
  // log is good for the successor too.
  std::unique_ptr<SlotStore> Work(SlotStore& predecessor);

 private:
  enum class Stage : uint8_t {
    kReceiving,
    // One of these two.
    kAwaitingTheIndex,
    kIndexing,
    kAdoptingTables,
    kIndexingLeftovers,
    kMergingThePredecessor,
  };

  void AdoptSomeTables();
  void IndexSomeLeftovers();
  // Returns true once the successor has all that the predecessor has.
  bool MergeSome(SlotStore& predecessor);

  Store& store_;
  Stage stage_ = Stage::kReceiving;
  std::unique_ptr<SlotStore> successor_;
  std::shared_ptr<IndexBuild> index_ = std::make_shared<IndexBuild>();
  // Positions in the predecessor's log: how far it has been merged, and where it then ended.
  LogCursor merged_through_{};
  uint64_t predecessors_end_ = UINT64_MAX;
};

}  // namespace gimbal
