#include "tablet/fill/queued_waves.h"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "base/marks.h"
#include "wire/memory_limits.h"

namespace gimbal {

void QueuedWaves::OnMapChanged(std::span<const Tablet> changed) {
  const NodeId self = context_.self;
  std::vector<const Tablet*> coming;
  for (const Tablet& tablet : changed) {
    const bool is_queued =
        tablet.IsQueued() && Includes(tablet.next_members, self) && !Includes(tablet.members, self);
    if (is_queued || (Includes(tablet.filling, self) && Covers(tablet.slots))) {
      coming.push_back(&tablet);
    }
  }
  for (const Tablet& tablet : changed) Release(tablet.slots);
  for (const Tablet* tablet : coming) {
    const uint64_t bytes = std::min<uint64_t>(tablet->bytes_expected, context_.pool.Budget());
    if (waves_.emplace(tablet->slots.first, Wave{tablet->slots.last, bytes}).second)
      bytes_ += bytes;
  }
  Publish();
}

bool QueuedWaves::Covers(SlotRange slots) const {
  const auto after = waves_.upper_bound(slots.last);
  return published_ > 0 && after != waves_.begin() && std::prev(after)->second.last >= slots.first;
}

void QueuedWaves::Release(SlotRange slots) {
  for (auto at = waves_.lower_bound(slots.first); at != waves_.end() && at->first <= slots.last;) {
    bytes_ -= at->second.bytes;
    at = waves_.erase(at);
  }
}

void QueuedWaves::Publish() {
  MemoryPool& pool = context_.pool;
  const size_t with_all = pool.Committed() + pool.Incoming() + pool.Queued() - published_ + bytes_;
  const bool fits =
      static_cast<double>(with_all) <= kFullnessToFinish * static_cast<double>(pool.Budget());
  const size_t bytes = fits && !Planted("fill.reserves_for_one_wave") ? bytes_ : 0;
  if (bytes != published_) pool.AddQueued(bytes - std::exchange(published_, bytes));
}

}  // namespace gimbal
