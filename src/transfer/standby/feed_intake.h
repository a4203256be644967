#pragma once

#include <absl/status/status.h>

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "transfer/standby/standby_slots.h"

namespace gimbal::transfer {

// Reads a source's change feed on a thread of its own, and gathers the writes by slot. The longer
// they wait, the fewer requests they take. After a gap it takes the slot whole.
class FeedIntake {
 public:
  struct Batch {
    SlotWrites writes;
    size_t cost = 0;
    uint64_t keys = 0;
    uint64_t bytes = 0;
    uint64_t whole_slots = 0;
    // With these, the standby has every write that the source acknowledged before then.
    std::optional<Instant> current_at;
    std::string trouble;
    absl::Status failure;
  };

  FeedIntake(const Courier& source, std::string cursor);

  // Waits a short time for there to be any writes.
  Batch Take();

 private:
  void Read(const std::stop_token& stop, client::ChangeOptions options);
  void Add(const client::ChangeBatch& changes);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  Batch batch_;
  std::jthread thread_;
};

}  // namespace gimbal::transfer
