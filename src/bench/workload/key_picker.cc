#include "bench/workload/key_picker.h"

#include <algorithm>

namespace gimbal::bench {

KeyPicker::KeyPicker(const Workload& workload) : shift_seconds_(workload.shift_seconds) {
  for (const KeyRange& range : workload.ranges) {
    sources_.push_back({range, Zipf(range.keys, workload.zipf), key_count_});
    key_count_ += range.keys;
  }
  SetTime(0);
}

void KeyPicker::SetTime(double seconds) {
  seconds = std::max(seconds, 0.0);
  const auto shifts = static_cast<uint64_t>(shift_seconds_ > 0 ? seconds / shift_seconds_ : 0);
  double total = 0;
  for (Source& source : sources_) {
    source.share_so_far = total += source.range.ShareAt(seconds);
    source.hottest_index = Random::Mix(shifts) % source.range.keys;
  }
}

PickedKey KeyPicker::Pick(Random& random, bool absent) const {
  const double point = (1 - random.Fraction()) * sources_.back().share_so_far;
  const Source& source = *std::ranges::lower_bound(sources_, point, {}, &Source::share_so_far);
  const uint64_t index = (source.hottest_index + source.ranks.Draw(random)) % source.range.keys;
  if (absent) return {Key(source.range.slots, kRangeKeysMax + index), std::nullopt};
  return {Key(source.range.slots, index), source.first_number + index};
}

}  // namespace gimbal::bench
