#include "shard/log_ages.h"

#include <algorithm>

#include "base/once.h"

namespace gimbal {
namespace {

constexpr Duration kNoteInterval = 3s;
constexpr size_t kIntervalsUntilOld = once::kAgeMin / kNoteInterval;
static_assert(once::kAgeMin % kNoteInterval == 0s);

}  // namespace

void LogAges::Advance(Instant now, const Replicas& replicas) {
  if (now < next_note_at_) return;
  next_note_at_ = now + kNoteInterval;
  std::vector<CommitPoint>& note = notes_.emplace_back();
  for (const Replica& replica : replicas.All()) {
    // A backup that has been sent no entry may never hear of a commit point in its epoch.
    note.push_back(
        {replica.ref().slots, replica.log().empty() ? replica.last() : replica.commit()});
  }
  if (notes_.size() <= kIntervalsUntilOld) return;
  for (const CommitPoint& point : notes_.front()) {
    for (const Slot slot : point.slots.Each()) {
      old_through_[slot] = std::max(old_through_[slot], point.commit);
    }
  }
  notes_.pop_front();
}

}  // namespace gimbal
