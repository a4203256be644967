// What Moves tells of a move's progress.

#include <algorithm>

#include "coordinator/decide/moves.h"

namespace gimbal::coordination {

absl::StatusOr<MoveStatus> Moves::Progress(MoveId id) const {
  const auto found = records_.find(id);
  if (found == records_.end()) return absl::NotFoundError("there is no such move");
  return StatusOf(found->second);
}

std::vector<MoveStatus> Moves::All() const {
  std::vector<MoveStatus> all;
  for (const auto& [id, record] : records_) all.push_back(StatusOf(record));
  return all;
}

MoveStatus Moves::StatusOf(const Record& record) const {
  MoveStatus status = record.status;
  const Course& course = record.course;
  status.way = course.way;
  status.why_this_way = course.why;
  status.changes_of_way = course.earlier_ways.size();
  status.copy_time = record.copy_time;
  status.p99 = course.p99;
  if (status.state != MoveState::kRunning) {
    if (course.cancelled) status.state = MoveState::kCancelled;
    return status;
  }
  status.elapsed =
      std::chrono::milliseconds(std::max<WallMs>(0, context_.clock.WallNow() - record.began_at));
  if (status.copy_time == Duration{}) status.copy_time = status.elapsed;

  for (const Tablet& tablet : context_.map().Overlapping(status.request.slots)) {
    if (tablet.move == status.id) AddCounts(tablet, status);
  }
  for (const Piece& piece : record.pieces) {
    status.bytes_total += piece.fillers * context_.load.Of(piece.slots).key_value_bytes;
  }
  status.bytes_total = std::max(status.bytes_total, status.filled.bytes);
  return status;
}

void Moves::AddCounts(const Tablet& tablet, MoveStatus& status) const {
  for (const NodeId member : tablet.members) {
    const ReplicaStatus* replica = context_.reports.StatusOf(member, tablet);
    if (replica == nullptr) continue;
    status.filled.Add(replica->filled);
    status.handover = std::max(status.handover, replica->handover);
  }
}

// What a member completes between its last report and a change of way is in no epoch's counts.
void Moves::MakeUpCounts(Record& record) const {
  FillCounts copied;
  for (const Piece& piece : record.pieces) {
    const Usage usage = context_.load.Of(piece.slots);
    copied.bytes += piece.fillers * usage.key_value_bytes;
    copied.records += piece.fillers * usage.records;
  }
  FillCounts& counted = record.status.filled;
  counted.bytes = std::max(counted.bytes, copied.bytes);
  counted.records = std::max(counted.records, copied.records);
}

}  // namespace gimbal::coordination
