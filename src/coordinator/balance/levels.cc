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
// Less than the narrow band, so that helping one server never puts another outside it.
constexpr double kOvershootMax = 0.04;
// For a taker that needs large pieces. Even so the giver does not become an outlier.
constexpr double kSacrificeMax = 0.15;
constexpr double kCutMin = 0.005;

// A cut may take at most this much of the difference; all of it would only swap the two.
constexpr double kDifferenceTakenMax = 0.75;
// A tablet this close to what is wanted goes whole.
constexpr double kWholeWithin = 1.2;

// Bounds the pairs that one step looks at.
constexpr size_t kExtremesMax = 12;

}  // namespace

Levels::Levels(std::vector<Level> levels, double noise)
    : noise_(noise), levels_(std::move(levels)) {
  double total_amount = 0;
  double total_capacity = 0;
  for (const Level& level : levels_) {
    total_amount += level.amount;
    total_capacity += level.share;
  }
  for (Level& level : levels_) level.share *= total_amount / total_capacity;
}

const Levels::Level* Levels::Find(NodeId id) const {
  const auto found = std::ranges::lower_bound(levels_, id, {}, &Level::id);
  return found != levels_.end() && found->id == id ? &*found : nullptr;
}

double Levels::Surplus(NodeId id) const {
  const Level* level = Find(id);
  return level == nullptr ? 0 : level->amount - level->share;
}

double Levels::Ratio(NodeId id) const { return Find(id)->amount / Find(id)->share; }

std::vector<NodeId> Levels::Outliers() const {
  std::vector<NodeId> outliers;
  for (const auto& [id, amount, share] : levels_) {
    if (amount - share > std::max(noise_, kStartOver * share) ||
        share - amount > std::max(noise_, kStartUnder * share)) {
      outliers.push_back(id);
    }
  }
  return outliers;
}

bool Levels::IsOff(NodeId id) const {
  const Level* level = Find(id);
  return level != nullptr && std::abs(Surplus(id)) > std::max(noise_, kStopWithin * level->share);
}

bool Levels::Tolerates(NodeId id, double change) const {
  const Level* level = Find(id);
  return level != nullptr && std::abs(Surplus(id) + change) <=
                                 std::max(kStopWithin * level->share, std::abs(Surplus(id)));
}

bool Levels::Tolerates(NodeId giver, NodeId taker, double amount) const {
  return giver == taker || (Tolerates(giver, -amount) && Tolerates(taker, amount));
}

bool Levels::Tolerates(const Nodes& leavers, const Nodes& joiners, double amount) const {
  return std::ranges::all_of(leavers, [&](NodeId id) { return Tolerates({id.server}, -amount); }) &&
         std::ranges::all_of(joiners, [&](NodeId id) { return Tolerates({id.server}, amount); });
}

std::vector<NodeId> Levels::Extremes(int sign) const {
  std::vector<std::pair<double, NodeId>> found;
  for (const auto& [id, amount, share] : levels_) {
    if (sign * (amount - share) > 0) found.emplace_back(-sign * amount / share, id);
  }
  const size_t count = std::min(found.size(), kExtremesMax);
  std::ranges::partial_sort(found, found.begin() + static_cast<ptrdiff_t>(count));
  std::vector<NodeId> ids;
  for (size_t i = 0; i < count; ++i) ids.push_back(found[i].second);
  return ids;
}

std::optional<Levels::Cut> Levels::FindCut(Concern concern, NodeId giver, NodeId taker,
                                           SlotRange slots,
                                           absl::FunctionRef<double(SlotRange)> amount_of,
                                           size_t pieces) const {
  const double surplus = Surplus(giver);
  const double deficit = -Surplus(taker);
  if (surplus <= 0 || deficit <= 0) return std::nullopt;
  if (!(IsOff(giver) && concern(giver)) && !(IsOff(taker) && concern(taker))) return std::nullopt;
  const double share = std::min(Find(giver)->share, Find(taker)->share);
  const double most = kDifferenceTakenMax * (surplus + deficit);
  // Past the level of one of them, if the other needs that: larger pieces make fewer peers.
  const auto [lesser, greater] = std::minmax(surplus, deficit);
  const double piece = std::min(deficit / static_cast<double>(pieces), kSacrificeMax * share);
  const double wanted = std::min({most, greater, std::max(lesser + kOvershootMax * share, piece)});

  std::optional<Cut> best;
  const auto consider = [&](SlotRange part, double amount) {
    if (amount < kCutMin * share || amount > most) return;
    if (!best || std::abs(amount - wanted) < std::abs(best->amount - wanted)) best = {part, amount};
  };
  const double whole = amount_of(slots);
  if (whole <= std::min(most, kWholeWithin * wanted)) {
    consider(slots, whole);
    return best;
  }
  double front = 0;
  for (Slot last = slots.first; last < slots.last; ++last) {
    front += amount_of({last, last});
    consider({slots.first, last}, front);
    consider({static_cast<Slot>(last + 1), slots.last}, whole - front);
  }
  consider(slots, whole);
  return best;
}

}  // namespace gimbal::coordination
