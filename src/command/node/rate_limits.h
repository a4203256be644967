#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "base/time.h"

namespace gimbal {

// One user's requests at one server, on all its threads. A second's worth may come at once.
class RateLimit {
 public:
  // A transaction may take more than is left, which later requests then pay for.
  bool Take(uint64_t requests, uint32_t per_second, Instant now) {
    if (per_second_.load(std::memory_order_relaxed) != per_second) Reprice(per_second, now);
    const Duration price = PriceOf(requests, per_second);
    Instant paid_at = paid_at_.load(std::memory_order_relaxed);
    do {
      if (paid_at >= now + 1s) return false;
    } while (!paid_at_.compare_exchange_weak(paid_at, std::max(paid_at, now) + price,
                                             std::memory_order_relaxed));
    return true;
  }

  // For requests that were taken, and that their client must send again before they can run.
  void GiveBack(uint64_t requests, uint32_t per_second) {
    const Duration price = PriceOf(requests, per_second);
    Instant paid_at = paid_at_.load();
    while (paid_at != Instant::min() && !paid_at_.compare_exchange_weak(paid_at, paid_at - price)) {
    }
  }

 private:
  static Duration PriceOf(uint64_t requests, uint32_t per_second) {
    return Duration(1s) * static_cast<int64_t>(requests) / per_second;
  }

  // What is owed is a number of requests, so a higher limit pays it off sooner.
  void Reprice(uint32_t per_second, Instant now) {
    const double factor = static_cast<double>(per_second_.exchange(per_second)) / per_second;
    Instant paid_at = paid_at_.load();
    while (factor < 1 && paid_at > now &&
           !paid_at_.compare_exchange_weak(
               paid_at, now + std::chrono::duration_cast<Duration>((paid_at - now) * factor))) {
    }
  }

  std::atomic<uint32_t> per_second_ = 0;
  std::atomic<Instant> paid_at_ = Instant::min();
};

// By the user's name, so that neither a second password nor a reload of the users gives it more.
class RateLimits {
 public:
  RateLimit& Of(const std::string& user) {
    const std::lock_guard lock(mutex_);
    return limits_[user];
  }

 private:
  std::mutex mutex_;
  // Only of users who have been listed with a limit, and have logged in.
  std::map<std::string, RateLimit> limits_;
};

}  // namespace gimbal
