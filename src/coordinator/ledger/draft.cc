#include "coordinator/ledger/draft.h"

#include <utility>

#include "base/check.h"

namespace gimbal::coordination {

Draft::Draft(const Clock& clock, const ClusterMap& recorded, uint64_t cluster)
    : clock_(clock),
      map_(recorded),
      cluster_(recorded.version() == 0 ? cluster : recorded.cluster()),
      taken_version_(recorded.version()) {
  for (const Tablet& tablet : map_.tablets()) proposed_at_[tablet.slots.first] = clock_.Now();
}

Duration Draft::Age(const Tablet& tablet) const {
  return clock_.Now() - proposed_at_.at(tablet.slots.first);
}

void Draft::PutTablets(std::vector<Tablet> tablets) {
  for (const Tablet& tablet : tablets) {
    CHECK(tablet.Valid() && tablet.epoch <= kEpochMax);
    const Tablet* old = map_.FindTablet(tablet.slots.first);
    if (old == nullptr || old->epoch != tablet.epoch) {
      proposed_at_[tablet.slots.first] = clock_.Now();
    }
  }
  Apply({.tablets = std::move(tablets)}, map_.balancer_on());
}

void Draft::Apply(MapUpdate update, bool balancer_on) {
  update.cluster = cluster_;
  update.from = map_.version();
  update.to = update.from + 1;
  update.balancer_on = balancer_on;
  CHECK(map_.Apply(update));
  changes_.Add(update);
}

Batch Draft::TakeBatch() {
  Batch batch{.waiters = std::exchange(waiters_, {})};
  if (!changes_.empty()) {
    batch.update = std::exchange(changes_, {}).ToUpdate(map_, taken_version_, taken_version_ + 1);
    ++taken_version_;
  }
  // The notes that do not fit go with the next batch.
  size_t bytes = 0;
  while (!notes_.empty() && batch.notes.size() < Batch::kNotesMax) {
    bytes += notes_.begin()->second.size();
    if (bytes > Batch::kNoteBytesMax && !batch.notes.empty()) break;
    batch.notes.insert(notes_.extract(notes_.begin()));
  }
  return batch;
}

}  // namespace gimbal::coordination
