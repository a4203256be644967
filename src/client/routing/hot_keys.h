#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string_view>

namespace gimbal::client {

// Notices keys that get more than about 1 read in 256, in 2 KB. Each cell holds a majority vote
// among the keys that hash to it, so a key that cools is forgotten without any timer.
class HotKeys {
 public:
  // Counts a read, and says whether its key is hot.
  bool Note(std::string_view key) {
    const uint64_t hash = std::hash<std::string_view>{}(key);
    Cell& cell = cells_[hash % cells_.size()];
    const auto tag = static_cast<uint32_t>(hash >> 32);
    if (cell.lead == 0) cell.tag = tag;
    if (cell.tag != tag) {
      --cell.lead;
      return false;
    }
    cell.lead += cell.lead < kLeadMax;
    return cell.lead >= kLeadOfHotKey;
  }

 private:
  static constexpr uint32_t kLeadOfHotKey = 8;
  static constexpr uint32_t kLeadMax = 32;

  struct Cell {
    uint32_t tag = 0;
    uint32_t lead = 0;
  };
  std::array<Cell, 256> cells_;
};

}  // namespace gimbal::client
