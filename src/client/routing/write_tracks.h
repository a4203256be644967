#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/slot.h"

namespace gimbal::client {

// Which of each slot's tracks have an unfinished write; see once::kTrackMark. A write takes the
// lowest that is free, so a slot keeps as many outcomes as it has had writes at once.
class WriteTracks {
 public:
  // Nothing if all are taken.
  std::optional<uint8_t> Take(Slot slot) {
    if (taken_.empty()) taken_.resize(kSlotCount);
    const int track = std::countr_one(taken_[slot]);
    if (track == kTracks) return std::nullopt;
    taken_[slot] |= uint64_t{1} << track;
    return track;
  }
  void GiveBack(Slot slot, uint8_t track) { taken_[slot] &= ~(uint64_t{1} << track); }

 private:
  static constexpr int kTracks = 64;

  std::vector<uint64_t> taken_;
};

}  // namespace gimbal::client
