#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "protocol/report_messages.h"

namespace gimbal {

// Finds the keys that a sample of requests names most, by the algorithm of Misra and Gries. It
// finds any key that has over a sixteenth of the samples, and never counts more than there were.
class HotKeys {
 public:
  // The sample stands for this many requests.
  void Note(Slot slot, std::string_view key, uint32_t requests) {
    key = key.substr(0, HotKey::kBytesMax);
    for (Counter& counter : counters_) {
      if (counter.hot.slot != slot || counter.hot.key != key) continue;
      counter.hot.requests += requests;
      ++counter.samples;
      return;
    }
    if (counters_.size() < kCounters)
      return counters_.push_back({{slot, std::string(key), requests}});
    for (Counter& counter : counters_)
      counter.hot.requests -= counter.hot.requests / counter.samples--;
    std::erase_if(counters_, [](const Counter& counter) { return counter.samples == 0; });
  }

  // Returns the hottest since the last call.
  std::vector<HotKey> Take() {
    std::ranges::sort(counters_, std::greater{}, [](const Counter& c) { return c.hot.requests; });
    std::vector<HotKey> hottest;
    for (Counter& counter : counters_) {
      if (counter.samples < kSamplesMin || hottest.size() == HotKey::kPerReportMax) continue;
      hottest.push_back(std::move(counter.hot));
    }
    counters_.clear();
    return hottest;
  }

 private:
  static constexpr size_t kCounters = 16;
  // Fewer may be chance.
  static constexpr uint32_t kSamplesMin = 3;

  struct Counter {
    HotKey hot;
    uint32_t samples = 1;
  };
  std::vector<Counter> counters_;
};

}  // namespace gimbal
