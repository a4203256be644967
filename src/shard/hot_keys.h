#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "shard/top_keys.h"
#include "store/record/record.h"

namespace gimbal {

// Estimates how often each key has been asked for lately. It is a count-min sketch of a sample of
// the requests, in which every count halves each ten seconds. It also names the busiest keys of
// that sample, for the coordinator. Any thread may use it.
class HotKeys {
 public:
  // Each thread has its own. The gaps are random, so that no pipeline has one of its keys always
  // sampled.
  class Sampler {
   public:
    bool TakesThisRequest() {
      if (--until_sample_ > 0) [[likely]] {
        return false;
      }
      random_ = random_ * 1664525 + 1013904223;
      until_sample_ = 1 + (random_ >> 16) % (2 * kRequestsPerSample - 1);
      return true;
    }

   private:
    uint32_t until_sample_ = 1;
    uint32_t random_ = 0;
  };

  void Add(Slot slot, std::string_view key, bool is_write, Instant now) {
    // No thread waits for the sake of a sample.
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return;
    if (const int halvings = HalvingsDue(now); halvings > 0) {
      for (uint32_t& count : counts_) count >>= halvings;
      halved_at_ = now;
    }
    const uint64_t digest = DigestOf(key);
    top_.Add(slot, key, digest, is_write);
    const auto [one, other] = PlacesOf(digest);
    const uint32_t count = std::min(counts_[one], counts_[other]) + 1;
    for (const size_t place : {one, other}) counts_[place] = std::max(counts_[place], count);
  }

  uint64_t RequestsFor(std::string_view key, Instant now) const {
    const std::lock_guard lock(mutex_);
    const auto [one, other] = PlacesOf(DigestOf(key));
    return uint64_t{std::min(counts_[one], counts_[other]) >> HalvingsDue(now)} *
           kRequestsPerSample;
  }

  // The busiest keys since the last call, which was `period` ago.
  std::vector<KeyTraffic> TakeBusiest(Duration period) {
    const auto samples =
        static_cast<uint32_t>(kReportedRateMin * Seconds(period) / kRequestsPerSample);
    const std::lock_guard lock(mutex_);
    std::vector<KeyTraffic> keys = top_.Take(std::max(kSamplesMin, samples));
    keys.resize(std::min(keys.size(), kReportedKeysMax));
    for (KeyTraffic& key : keys) {
      key.reads *= kRequestsPerSample;
      key.writes *= kRequestsPerSample;
    }
    return keys;
  }

 private:
  static constexpr uint32_t kRequestsPerSample = 32;
  // Requests a second. Three copies may share those of a key that the status is to show.
  static constexpr double kReportedRateMin = 300;
  // Fewer may be chance.
  static constexpr uint32_t kSamplesMin = 2;
  static constexpr size_t kReportedKeysMax = 8;
  static constexpr size_t kCounts = 4096;

  // A digest is the same in every run, so that a simulation repeats.
  static std::array<size_t, 2> PlacesOf(uint64_t digest) {
    return {digest % kCounts, (digest >> 32) % kCounts};
  }
  int HalvingsDue(Instant now) const {
    return static_cast<int>(std::clamp<int64_t>((now - halved_at_) / 10s, 0, 31));
  }

  std::array<uint32_t, kCounts> counts_{};
  Instant halved_at_;
  TopKeys top_;
  mutable std::mutex mutex_;
};

}  // namespace gimbal
