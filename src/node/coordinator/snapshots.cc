#include "node/coordinator/snapshots.h"

#include <algorithm>
#include <utility>

namespace gimbal {
namespace {

// Snapshots then take a twentieth of the thread.
constexpr int kRestPerWork = 19;
// A thread that lost its CPU during one must still answer probes in time.
constexpr Duration kRestMax = 500ms;

}  // namespace

CoordinatorSnapshot CoordinatorSnapshot::Of(Coordinator& coordinator, EtcdHealth etcd) {
  const absl::StatusOr<Admin*> admin = coordinator.admin();
  CoordinatorSnapshot snapshot{.leader = coordinator.leader(), .etcd = std::move(etcd)};
  if (!admin.ok()) {
    snapshot.cluster = admin.status();
    return snapshot;
  }
  snapshot.cluster = (*admin)->Status();
  snapshot.moves = (*admin)->Moves();
  snapshot.operations = (*admin)->Operations(/*with_ended=*/false);
  return snapshot;
}

Snapshots::Future Snapshots::Request() {
  const std::lock_guard lock(mutex_);
  if (!wanted_) wanted_.emplace(Wanted{});
  return wanted_->future;
}

void Snapshots::Serve(absl::FunctionRef<CoordinatorSnapshot()> take) {
  const Instant began = clock_.Now();
  if (began < NextDeadline()) return;
  std::unique_lock lock(mutex_);
  std::promise<CoordinatorSnapshot> promise = std::move(wanted_->promise);
  wanted_.reset();
  lock.unlock();

  CoordinatorSnapshot snapshot = take();
  snapshot.number = ++taken_;
  promise.set_value(std::move(snapshot));
  const Instant ended = clock_.Now();
  rests_until_ = ended + std::min(kRestPerWork * (ended - began), kRestMax);
}

Instant Snapshots::NextDeadline() const {
  const std::lock_guard lock(mutex_);
  return wanted_ ? rests_until_ : Instant::max();
}

}  // namespace gimbal
