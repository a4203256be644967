#include "coordinator/balance/levels.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace gimbal::coordination {
namespace {

// All are fractions of a share. Moving starts outside the wide band and stops inside the narrow.
constexpr double kStartOver = 0.12;
constexpr double kStartUnder = 0.2;
constexpr double kStopWithin = 0.05;
// A hot server is relieved however it wavers.
constexpr double kWaveringMax = 0.6;

// Bounds the pairs that one step looks at.
constexpr size_t kExtremesMax = 12;

}  // namespace

Levels::Levels(std::vector<Level> levels) : levels_(std::move(levels)) {
  // So that no share is zero.
  constexpr double kNextToNothing = 1e-9;
  double total_amount = 0;
  double total_capacity = kNextToNothing;
  for (const Level& level : levels_) {
    total_amount += level.amount;
    total_capacity += level.share;
  }
  for (Level& level : levels_) {
    level.share = std::max(kNextToNothing, level.share * total_amount / total_capacity);
    level.noise = std::max(level.noise, std::min(level.wavering, kWaveringMax) * level.share);
  }
}

const Levels::Level* Levels::Find(NodeId id) const {
  const auto found = std::ranges::lower_bound(levels_, id, {}, &Level::id);
  return found != levels_.end() && found->id == id ? &*found : nullptr;
}

bool Levels::IsFar(const Level& level) {
  return level.amount - level.share > std::max(level.noise, kStartOver * level.share) ||
         level.share - level.amount > std::max(level.noise, kStartUnder * level.share);
}

std::vector<NodeId> Levels::Outliers() const {
  std::vector<NodeId> outliers;
  for (const Level& level : levels_) {
    if (IsFar(level)) outliers.push_back(level.id);
  }
  return outliers;
}

bool Levels::IsOff(NodeId id) const {
  const Level* level = Find(id);
  return level != nullptr && std::abs(level->amount - level->share) >
                                 std::max(level->noise, kStopWithin * level->share);
}

std::vector<NodeId> Levels::Off(Concern concern) const {
  std::vector<NodeId> off;
  for (const Level& level : levels_) {
    if (IsOff(level.id) && concern(level.id)) off.push_back(level.id);
  }
  std::ranges::stable_sort(off, std::greater(), [&](NodeId id) { return std::abs(Ratio(id) - 1); });
  return off;
}

std::vector<NodeId> Levels::Extremes(int sign) const {
  std::vector<std::pair<double, NodeId>> found;
  found.reserve(levels_.size());
  for (const Level& level : levels_) {
    found.emplace_back(-sign * level.amount / level.share, level.id);
  }
  const size_t count = std::min(found.size(), kExtremesMax);
  std::ranges::partial_sort(found, found.begin() + static_cast<ptrdiff_t>(count));
  std::vector<NodeId> ids;
  for (size_t i = 0; i < count; ++i) ids.push_back(found[i].second);
  return ids;
}

}  // namespace gimbal::coordination
