#include "shard/log_ages.h"

#include <algorithm>

namespace gimbal {
namespace {

constexpr Duration kNoteInterval = 3s;
// A user may repeat a request for 60 s, the client library may take 10 s more to deliver that, and
// clock rates may differ by 2%.
constexpr size_t kIntervalsUntilOld = 72s / kNoteInterval;

}  // namespace

void LogAges::Advance(Instant now, const Replicas& replicas, OnOld on_old) {
  if (now < next_note_at_) return;
  next_note_at_ = now + kNoteInterval;
  if (notes_.size() > kIntervalsUntilOld) notes_.pop_front();
  std::vector<CommitPoint>& note = notes_.emplace_back();
  for (const Replica& replica : replicas.All()) {
    // A backup that has been sent no entry may never hear of a commit point in its epoch.
    note.push_back(
        {replica.ref().slots, replica.log().empty() ? replica.last() : replica.commit()});
  }
  if (notes_.size() <= kIntervalsUntilOld) return;
  for (const CommitPoint& point : notes_.front()) on_old(point.slots, point.commit);
}

Version LogAges::OldThrough(Slot slot) const {
  if (notes_.size() <= kIntervalsUntilOld) return {};
  const std::vector<CommitPoint>& note = notes_.front();
  const auto found = std::ranges::lower_bound(
      note, slot, {}, [](const CommitPoint& point) { return point.slots.last; });
  return found != note.end() && found->slots.Contains(slot) ? found->commit : Version{};
}

}  // namespace gimbal
