#include "store/slot_builder.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <mutex>
#include <string>
#include <utility>

#include "base/marks.h"
#include "store/store.h"

namespace gimbal {
namespace {

// What one slice may do; each is some 20 microseconds.
constexpr size_t kAdoptedTablesMax = 8;
constexpr size_t kIndexedLeftoversMax = 64;
constexpr size_t kMergedBytesMax = 12 * kKiB;

constexpr size_t kMergedAtOnce = 16;

}  // namespace

SlotBuilder::SlotBuilder(Store& store, Slot slot)
    : store_(store), successor_(store.CreateUnlisted(slot)) {
  successor_->KeepTombstones(true);
}

SlotBuilder::~SlotBuilder() { store_.Discard(std::move(successor_)); }

size_t SlotBuilder::NeededBytes() const {
  return successor_ == nullptr ? 0 : successor_->NeededBytes();
}

void SlotBuilder::Add(BulkRun& run) {
  CHECK(stage_ == Stage::kReceiving);
  SlotStore& slot = *successor_;
  run.Rehash(slot.secret_);
  IndexBuild::Batch batch;
  for (BulkRun::Piece& piece : run.pieces()) {
    slot.Count(piece);
    if (piece.IsWorthASegment()) {
      batch.segments.push_back({slot.log_.AppendSegment(piece), piece.first_entry, piece.records});
      continue;
    }
    for (const auto [hash, offset] : run.EntriesOf(piece)) {
      const Record record = EncodedRecord(piece.bytes.data() + offset).Decode();
      index_->Add(hash, slot.log_.Append(record, {.bytes = piece.bytes.size() - offset}));
    }
  }
  batch.entries = run.TakeEntries();
  index_->Add(std::move(batch));
}

void SlotBuilder::Seal(absl::FunctionRef<bool(const std::shared_ptr<IndexBuild>&)> delegate) {
  CHECK(stage_ == Stage::kReceiving);
  successor_->log_.SealHead();
  stage_ = delegate(index_) ? Stage::kAwaitingTheIndex : Stage::kIndexing;
}

std::unique_ptr<SlotStore> SlotBuilder::Work(SlotStore& predecessor) {
  CHECK(stage_ != Stage::kReceiving && CanWork());
  switch (stage_) {
    case Stage::kIndexing:
      if (!index_->Step()) stage_ = Stage::kAdoptingTables;
      break;
    case Stage::kIndexingLeftovers:
      IndexSomeLeftovers();
      break;
    case Stage::kMergingThePredecessor:
      if (!MergeSome(predecessor)) break;
      if (!Planted("builder.begins_its_positions_anew")) successor_->log_.Succeed(predecessor.log_);
      store_.Enlist(*successor_);
      return std::move(successor_);
    default:
      AdoptSomeTables();
  }
  return nullptr;
}

void SlotBuilder::AdoptSomeTables() {
  std::deque<IndexTable::Draft>& tables = index_->tables();
  for (size_t count = 0; count < kAdoptedTablesMax && !tables.empty(); ++count) {
    successor_->index_.AdoptTable(tables.front());
    tables.pop_front();
  }
  if (!tables.empty()) {
    stage_ = Stage::kAdoptingTables;
  } else {
    stage_ =
        index_->leftovers().empty() ? Stage::kMergingThePredecessor : Stage::kIndexingLeftovers;
  }
}

void SlotBuilder::IndexSomeLeftovers() {
  std::deque<IndexEntry>& leftovers = index_->leftovers();
  for (size_t count = 0; count < kIndexedLeftoversMax && !leftovers.empty(); ++count) {
    successor_->IndexOrRetire(leftovers.front().Hash(), leftovers.front().Where());
    leftovers.pop_front();
  }
  if (leftovers.empty()) stage_ = Stage::kMergingThePredecessor;
}

// Each slice also covers as much as has been written since the last, so no slot is too hot to end.
bool SlotBuilder::MergeSome(SlotStore& predecessor) {
  const uint64_t end = predecessor.log_.EndPosition();
  const size_t written = end - std::min(end, std::exchange(predecessors_end_, end));
  std::string newer;
  const bool ended = predecessor.Export(merged_through_, kMergedBytesMax + 2 * written, {}, newer);
  if (!Planted("builder.misses_writes_in_place")) {
    predecessor.log_.ForbidOverwritesBefore(static_cast<uint64_t>(merged_through_));
  }
  if (!ended) Mark("builder.merged_in_slices");
  for (std::string_view rest = newer; !rest.empty();) {
    const std::string_view batch = rest;
    absl::InlinedVector<SlotStore::Probe, kMergedAtOnce> probes;
    while (!rest.empty() && probes.size() < kMergedAtOnce) {
      probes.push_back({successor_.get(), successor_->IndexHashOf(TakeRecord(rest)->key)});
    }
    SlotStore::Prefetch(probes, SlotStore::Purpose::kMerge);
    CHECK(successor_->Apply(batch.substr(0, batch.size() - rest.size())));
  }
  return ended;
}

}  // namespace gimbal
