#include "client/routing/copy_chooser.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace gimbal::client {
namespace {

// So many reads in flight double a server's cost.
constexpr float kReadsToDouble = 64;
// An owner never waits for a write to commit, so it wins among equals. That is worth less than one
// more read, and more than the noise.
constexpr float kOwnerBonus = 0.25F;
constexpr float kNoise = 0.1F;
// A read is taken to its owner, when that is being asked anyway, unless it costs this much more.
constexpr float kOwnerCostRatioMax = 1.25F;

int RankOf(const CopyChooser::Copy& copy) {
  return 8 * copy.is_slow + 4 * !copy.is_complete + 2 * !copy.is_home + !copy.is_near;
}

// The compiler calls a function for this unless it may assume a recent processor.
int CountBits(uint64_t bits) {
  int count = 0;
  for (; bits != 0; bits &= bits - 1) ++count;
  return count;
}

}  // namespace

// Delay costs nothing up to half of `usual`, doubles the cost at `usual`, and then grows as its
// square.
float CopyChooser::CostOf(Duration expected, size_t reads_in_flight, Duration usual) {
  const float excess = std::max(
      2 * static_cast<float>(expected.count()) / static_cast<float>(usual.count()) - 1, 0.F);
  return 1 + excess * excess + static_cast<float>(reads_in_flight) / kReadsToDouble;
}

void CopyChooser::AddRead(std::span<const Copy> copies) {
  const uint64_t bit = uint64_t{1} << reads_++;
  if (copies.empty()) return;
  const int best_rank = RankOf(*std::ranges::min_element(copies, {}, RankOf));
  for (const Copy& copy : copies) {
    if (RankOf(copy) != best_rank) continue;
    if (copy.server >= place_of_.size()) place_of_.resize(copy.server + 1, kNone);
    uint32_t& place = place_of_[copy.server];
    if (place == kNone) {
      place = static_cast<uint32_t>(candidates_.size());
      const float noise = kNoise * static_cast<float>(random_() % 1024) / 1024;
      candidates_.push_back({copy.server, (1 + noise) / copy.cost});
    }
    candidates_[place].reads |= bit;
    if (copy.is_owner) candidates_[place].owned |= bit;
  }
}

std::span<const uint32_t> CopyChooser::Choose() {
  chosen_.assign(std::exchange(reads_, 0), kNone);
  std::array<float, kReadsMax> weight_of_chosen{};
  uint64_t left = 0;
  for (const Candidate& candidate : candidates_) {
    left |= candidate.reads;
    place_of_[candidate.server] = kNone;
  }
  while (left != 0) {
    const Candidate* best = nullptr;
    float best_score = 0;
    for (const Candidate& candidate : candidates_) {
      const float reads = static_cast<float>(CountBits(candidate.reads & left)) +
                          ((candidate.owned & left) != 0 ? kOwnerBonus : 0);
      if (reads * candidate.weight > best_score) {
        best = &candidate;
        best_score = reads * candidate.weight;
      }
    }
    for (uint64_t bits = (best->reads & left) | best->owned; bits != 0; bits &= bits - 1) {
      const int read = std::countr_zero(bits);
      if (best->weight * kOwnerCostRatioMax < weight_of_chosen[read]) continue;
      chosen_[read] = best->server;
      weight_of_chosen[read] = best->weight;
    }
    left &= ~best->reads;
  }
  candidates_.clear();
  return chosen_;
}

}  // namespace gimbal::client
