#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <utility>

#include "wire/report_messages.h"

namespace gimbal {

// What a server's threads know about late requests beyond their times, until a shard's next
// LatencyReport takes it to the coordinators. Any thread may use it.
class DelayNotes {
 public:
  void NoteGivenUp(uint64_t requests) { given_up_ += requests; }
  void NoteCostly(CostlyRequest request) {
    request.what.resize(std::min(request.what.size(), CostlyRequest::kTextBytesMax));
    request.client.resize(std::min(request.client.size(), CostlyRequest::kTextBytesMax));
    const std::lock_guard lock(mutex_);
    if (!costliest_ || request.took > costliest_->took) costliest_ = std::move(request);
  }

  void MoveInto(LatencyReport& report) {
    report.given_up = given_up_.exchange(0);
    const std::lock_guard lock(mutex_);
    report.costliest = std::exchange(costliest_, std::nullopt);
  }

 private:
  std::atomic<uint64_t> given_up_ = 0;
  std::mutex mutex_;
  std::optional<CostlyRequest> costliest_;
};

}  // namespace gimbal
