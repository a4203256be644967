#pragma once

#include <atomic>
#include <mutex>

#include "base/once.h"
#include "base/time.h"
#include "transfer/cluster/outcome_budget.h"

namespace gimbal::transfer {

// What the threads of one tool may together take from a cluster, and what they have learnt of it.
class Allowance {
 public:
  // Bytes a second; 0 for no limit.
  explicit Allowance(uint64_t rate_max) : rate_max_(rate_max) {}

  // With larger jobs a low rate would come in bursts.
  size_t job_cost_max() const { return rate_max_ == 0 ? SIZE_MAX : rate_max_ / 32 + 1; }
  // When the rate allows the bytes so far.
  Instant paid_at() const { return paid_at_; }
  void Pay(size_t bytes, Instant now) {
    if (rate_max_ == 0) return;
    const std::scoped_lock lock(mutex_);
    paid_at_ = std::max(paid_at(), now - 1ms) + Duration(Duration(1s) * bytes / rate_max_);
  }

  void NoteMemory(uint32_t server, uint64_t used, uint64_t limit, Instant now) {
    const std::scoped_lock lock(mutex_);
    outcomes_.NoteMemory(server, used, limit, now);
  }
  void NoteOutcome(size_t reply_bytes, Instant now) {
    const std::scoped_lock lock(mutex_);
    outcomes_.NoteOutcome(reply_bytes, now);
    outcomes_gone_at_ = now + once::kTakesRoomFor;
  }
  void NoteOom() { met_oom_ = true; }
  bool HasRoomForAnOutcome(Instant now) {
    const std::scoped_lock lock(mutex_);
    return !met_oom_ && !outcomes_.IsSpent(now);
  }
  bool HasOutcomes(Instant now) const { return now < outcomes_gone_at_.load(); }

  // A write to an idle server also has copies on others, so any server's clients slow every lane.
  void NoteClients(Instant until) {
    const std::scoped_lock lock(mutex_);
    has_clients_until_ = std::max(has_clients_until_.load(), until);
  }
  bool HasClients(Instant now) const { return now < has_clients_until_.load(); }

  void NoteProgress(Instant now) { progressed_at_.store(now, std::memory_order_relaxed); }
  bool HasPatience(Instant now) const {
    return now - progressed_at_.load() < once::kTimeoutOfATool;
  }

 private:
  const uint64_t rate_max_;
  std::mutex mutex_;
  OutcomeBudget outcomes_;
  std::atomic<bool> met_oom_ = false;
  std::atomic<Instant> paid_at_ = Instant::min();
  std::atomic<Instant> outcomes_gone_at_ = Instant::min();
  std::atomic<Instant> has_clients_until_ = Instant::min();
  std::atomic<Instant> progressed_at_;
};

}  // namespace gimbal::transfer
