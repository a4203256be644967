// Whole copies that come as segments: when a slot may be built apart from its copy, and how it then
// takes the place of the copy's records. See docs/architecture.md, "Filling".

#include <memory>
#include <utility>

#include "base/marks.h"
#include "tablet/fill/bulk_puller.h"

namespace gimbal {
namespace {

// A slot is built only while writes have this share of the budget left, beside all that fills have
// reserved.
constexpr size_t kRoomShareToBuild = 16;

}  // namespace

// Until its end, building keeps the records that newer ones replace, and it then needs the copy's
// own records twice. Merging needs neither, so it is the way of a server that is nearly full. A
// slot for which this ceases to hold is finished as far as it has come, while that still fits.
bool BulkPuller::HasRoomToBuild(Slot slot) const {
  const MemoryPool& pool = context_.pool;
  const Copy& copy = *slots_[slot].copy;
  const Copy* older = copy.CompleteOlder();
  const size_t needed = 2 * copy.records->MemoryBytes() + (older ? older->NeededBytes() : 0);
  return pool.Room() >= needed + pool.Budget() / kRoomShareToBuild;
}

void BulkPuller::ChooseWay(SlotTask& task) const {
  if (task.cursor != PullCursor{} || task.way == SlotTask::Way::kMergedForGood) return;
  const bool builds = context_.chunk_bytes.segments > 0 && HasRoomToBuild(task.slot);
  task.way = builds ? SlotTask::Way::kBuilt : SlotTask::Way::kMerged;
}

// Only now does the filler learn whether the donor sends a whole, complete copy.
void BulkPuller::OnSweepBegun(SlotTask& task, const SlotPart& part) {
  task.builder.reset();
  task.records_left.reset();
  if (task.way != SlotTask::Way::kBuilt) return;
  const bool is_empty = part.status == SlotPart::Status::kEnd && part.records.empty();
  if (part.version != Version{} || is_empty) {
    task.way = SlotTask::Way::kMerged;
    return;
  }
  task.builder = std::make_shared<SlotBuilder>(context_.store, task.slot);
  task.records_left = size_t{1} + part.record_count + part.record_count / 2;
  slots_[task.slot].copy->arriving = task.builder;
}

// The donor's cleaner copies records to the end of its log, where the sweep meets them again. A
// slow sweep of a busy slot could follow it for ever, which a sweep by hash cannot.
bool BulkPuller::GivesUpIfOutrun(SlotTask& task) {
  if (task.records_left != 0) return false;
  Mark("fill.was_outrun_by_the_cleaner");
  task.BeginAgain();
  task.way = SlotTask::Way::kMergedForGood;
  return true;
}

void BulkPuller::Seal(Built built) {
  built.task.builder->Seal(
      [this](const std::shared_ptr<IndexBuild>& index) { return context_.outbox.Delegate(index); });
  built_.push_back(std::move(built));
}

bool BulkPuller::HasWork() const {
  return !built_.empty() && built_.front().task.builder->CanWork();
}

void BulkPuller::Work() {
  auto& [tablet, task, end] = built_.front();
  if (Fill* fill = fills_.Find(tablet)) {
    SlotState& state = slots_[task.slot];
    Copy& copy = *state.copy;
    if (task.shrunk_to != copy.shrunk_to ||
        context_.pool.RoomForCopies() < copy.records->MemoryBytes()) {
      task.BeginAgain();
      fill->ready.push_front(std::move(task));
    } else if (std::unique_ptr<SlotStore> successor = task.builder->Work(*copy.records)) {
      Mark("fill.adopted_a_built_slot");
      const size_t before = copy.records->NeededBytes();
      std::swap(copy.records, successor);
      state.Publish();
      context_.store.Discard(std::move(successor));
      copy.pulled_bytes += std::max(copy.records->NeededBytes(), before) - before;
      task.builder.reset();
      task.way = SlotTask::Way::kMerged;
      if (end) {
        EndSweep(*fill, std::move(task), *end);
      } else {
        Mark("fill.went_on_by_merging");
        fill->ready.push_front(std::move(task));
      }
    } else {
      return;
    }
  }
  built_.pop_front();
  Wake();
}

}  // namespace gimbal
