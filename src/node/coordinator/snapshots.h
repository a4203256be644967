#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <cstdint>
#include <future>
#include <mutex>
#include <optional>
#include <vector>

#include "coordinator/coordinator.h"
#include "io/etcd/etcd_store.h"

namespace gimbal {

// All that the status and the metrics show, as of one moment. It is copied on the coordinator's
// thread, and written out on others.
struct CoordinatorSnapshot {
  static CoordinatorSnapshot Of(Coordinator& coordinator, EtcdHealth etcd);

  // Counts from 1.
  uint64_t number = 0;
  Leader leader;
  // Or why this coordinator cannot speak for the cluster.
  absl::StatusOr<ClusterStatus> cluster = ClusterStatus{};
  std::vector<OperationStatus> moves;
  // Those that have not ended.
  std::vector<OperationStatus> operations;
  EtcdHealth etcd;
};

// Hands snapshots from the coordinator's thread to those who watch it. All who wait share the next
// one, and after each the thread rests from them. So watching takes a small share of that thread,
// however many watch. A caller never gets a snapshot from before its call, and so sees what it has
// just changed. See journal/watching-from-snapshots.md.
class Snapshots {
 public:
  using Future = std::shared_future<CoordinatorSnapshot>;

  explicit Snapshots(const Clock& clock) : clock_(clock) {}

  // Thread-safe. The caller then wakes the coordinator's thread.
  Future Request();

  // For the coordinator's thread, which calls Serve() by NextDeadline().
  void Serve(absl::FunctionRef<CoordinatorSnapshot()> take);
  Instant NextDeadline() const;

 private:
  struct Wanted {
    std::promise<CoordinatorSnapshot> promise;
    Future future = promise.get_future().share();
  };

  const Clock& clock_;
  Instant rests_until_ = Instant::min();
  uint64_t taken_ = 0;
  mutable std::mutex mutex_;
  std::optional<Wanted> wanted_;
};

}  // namespace gimbal
