#include "bench/workload/key_picker.h"

#include <algorithm>

namespace gimbal::bench {
namespace {

// Ends the search for a hot key if the hot slots have hardly any.
constexpr int kDrawsMax = 1000;

}  // namespace

KeyPicker::KeyPicker(const Workload& workload)
    : hot_share_(workload.hot_slots.empty() ? 0 : workload.hot_share),
      shift_seconds_(workload.shift_seconds) {
  for (const SlotRange range : workload.hot_slots) {
    for (const Slot slot : range.Each()) hot_slots_.set(slot);
  }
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
  const SlotRange slots = source.range.slots;
  const auto draw = [&] {
    return (absent ? kRangeKeysMax : 0) +
           (source.hottest_index + source.ranks.Draw(random)) % source.range.keys;
  };
  uint64_t index = draw();
  if (random.Chance(hot_share_)) {
    for (int i = 0; i < kDrawsMax && !hot_slots_[Key::SlotOf(slots, index)]; ++i) index = draw();
  }
  return {Key(slots, index), absent ? std::nullopt : std::optional(source.first_number + index)};
}

PickedKey KeyPicker::KeyWithNumber(uint64_t number) const {
  const Source& source =
      *std::prev(std::ranges::upper_bound(sources_, number, {}, &Source::first_number));
  return {Key(source.range.slots, number - source.first_number), number};
}

}  // namespace gimbal::bench
