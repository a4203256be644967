#pragma once

#include <absl/status/statusor.h>

#include <deque>
#include <span>
#include <stop_token>
#include <vector>

#include "transfer/cluster/carrier.h"
#include "transfer/cluster/link.h"

namespace gimbal::transfer {

struct CourierOptions {
  std::vector<Endpoint> seeds;
  client::Login login;
  // Bytes a second, both ways together; 0 for no limit but the pacing.
  uint64_t rate_max = 0;
  // The most that the tool keeps busy.
  size_t threads = 1;
  // In place of real sockets and time, for one thread.
  client::Environment* environment = nullptr;
  // It makes a delivery fail, once what is on its way has arrived.
  std::stop_token stop;
};

// Paces a tool's requests, and keeps them in order within a slot. The client library takes them to
// their owners, through moves and failovers, and sees that no late attempt undoes anything.
//
// Every shard has a lane of its own, and none waits for another. While the cluster has clients, a
// lane sends small jobs at intervals, which the shard reads when no short request waits. While it
// has none, a lane keeps its shard busy. The lanes are dealt out among the threads.
//
// A write that sets values goes under ONCE, since a repeat with no name would undo what clients
// have written since the first attempt. The outcomes take memory. So while their budget is spent,
// and from the first OOM on, writes go with no name and are never repeated. OOM is final only when
// the outcomes have expired.
class Courier {
 public:
  explicit Courier(CourierOptions options);

  // Until the slots, which must differ, have no more jobs; the errand fails; or the cluster has
  // been no use for long.
  absl::Status Deliver(std::span<const Slot> slots, Errand& errand);
  // After the last Deliver(): fails if a recovery may have undone any of the writes.
  absl::Status CheckNoneWasUndone() const { return recoveries_.Check(); }

  absl::StatusOr<RecoveryWatch::Answer> AskForLastRecovery(SlotRange slots) {
    return carriers_.front().AskForLastRecovery(slots);
  }
  // These two go by the map of the last Deliver(). Each owner is sent the command, which has no
  // keys.
  void AskOwners(std::span<const std::string_view> words, Duration timeout,
                 absl::FunctionRef<void(const client::Result&)> on_result) {
    carriers_.front().AskOwners(words, timeout, on_result);
  }
  // The user's, which may have died by now, and then the owners.
  std::vector<Endpoint> Seeds() const;
  const client::Login& login() const { return options_.login; }

 private:
  // The slots for each carrier. All those of one owner go to the same.
  std::vector<std::vector<Slot>> Deal(std::span<const Slot> slots);
  void AddCarrier(std::vector<std::string> seeds);
  // Whether it has a map of the cluster that the first began with.
  absl::Status Join(Carrier& carrier);

  const CourierOptions options_;
  Allowance allowance_;
  std::deque<Carrier> carriers_;
  int64_t cluster_tag_ = 0;
  RecoveryWatch recoveries_{[this](SlotRange slots) { return AskForLastRecovery(slots); }};
};

std::vector<Slot> SlotsIn(SlotRange range);

}  // namespace gimbal::transfer
