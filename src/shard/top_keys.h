#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "wire/report_messages.h"

namespace gimbal {

// Names the most frequent keys of a stream in constant space, by the Space-Saving algorithm. A key
// that has more than one in kPlaces of the stream is always found, and no count is too high.
class TopKeys {
 public:
  static constexpr size_t kPlaces = 32;

  void Add(Slot slot, std::string_view key, uint64_t digest, bool is_write) {
    size_t place = std::ranges::find(digests_, digest) - digests_.begin();
    if (place == kPlaces || ranks_[place] == 0) {
      if (place == kPlaces) place = std::ranges::min_element(ranks_) - ranks_.begin();
      digests_[place] = digest;
      KeyTraffic& fresh = keys_[place];
      fresh.slot = slot;
      fresh.key.assign(key.substr(0, KeyTraffic::kKeyBytesMax));
      fresh.digest = fresh.key.size() < key.size() ? digest : 0;
      fresh.reads = fresh.writes = 0;
    }
    ++ranks_[place];
    ++(is_write ? keys_[place].writes : keys_[place].reads);
  }

  // Those that were counted at least so often, most frequent first. It then begins afresh.
  std::vector<KeyTraffic> Take(uint32_t count_min) {
    const auto count_of = [](const KeyTraffic& key) { return key.reads + key.writes; };
    std::vector<KeyTraffic> top;
    for (size_t place = 0; place < kPlaces; ++place) {
      if (ranks_[place] > 0 && count_of(keys_[place]) >= count_min) top.push_back(keys_[place]);
    }
    ranks_ = {};
    std::ranges::stable_sort(top, std::greater(), count_of);
    return top;
  }

 private:
  std::array<uint64_t, kPlaces> digests_{};
  // The counts of every key that has had the place. 0 if it is free.
  std::array<uint32_t, kPlaces> ranks_{};
  std::array<KeyTraffic, kPlaces> keys_;
};

}  // namespace gimbal
