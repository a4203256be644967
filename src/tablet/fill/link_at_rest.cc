#include "tablet/fill/link_at_rest.h"

#include <algorithm>
#include <array>

#include "base/check.h"

namespace gimbal {
namespace {

// From one second's probes to half a minute's.
constexpr size_t kProbesMin = 20;
constexpr size_t kProbesMax = 512;
constexpr size_t kProbesPerSpell = 8;
// The calm tail is this quantile, but at most twice the slowest probe of a calm spell and a little.
constexpr double kTailQuantile = 0.95;
constexpr Duration kBeyondACalmSpell = 40us;
// Both are of the latest few spells.
constexpr size_t kLatestSpells = 16;

}  // namespace

void LinkAtRest::Add(Duration trip) {
  if (trips_.size() == kProbesMax) trips_.pop_front();
  trips_.push_back(trip);
  sorted_.clear();
}

bool LinkAtRest::IsKnown() const { return trips_.size() >= kProbesMin; }

Duration LinkAtRest::CalmTail() {
  if (sorted_.empty()) Summarize();
  return calm_tail_;
}

double LinkAtRest::ShareBeyond(Duration limit) {
  if (sorted_.empty()) Summarize();
  return static_cast<double>(sorted_.end() - std::ranges::upper_bound(sorted_, limit)) /
         static_cast<double>(sorted_.size());
}

void LinkAtRest::Summarize() {
  CHECK(IsKnown());
  // Latest first, and each in order of length.
  std::vector<std::array<Duration, kProbesPerSpell>> spells(trips_.size() / kProbesPerSpell);
  Duration calm = Duration::max();
  for (size_t i = 0; i < spells.size(); ++i) {
    std::copy_n(trips_.rbegin() + static_cast<ptrdiff_t>(i * kProbesPerSpell), kProbesPerSpell,
                spells[i].begin());
    std::ranges::sort(spells[i]);
    if (i < kLatestSpells) calm = std::min(calm, 2 * spells[i].back() + kBeyondACalmSpell);
  }
  for (const auto& spell : spells) {
    if (spell[kProbesPerSpell / 2] > calm) continue;
    sorted_.insert(sorted_.end(), spell.begin(), spell.end());
  }
  std::ranges::sort(sorted_);

  const size_t count = std::min(trips_.size(), kLatestSpells * kProbesPerSpell);
  std::vector<Duration> latest(trips_.end() - static_cast<ptrdiff_t>(count), trips_.end());
  const auto tail = latest.begin() + static_cast<ptrdiff_t>(kTailQuantile * count);
  std::ranges::nth_element(latest, tail);
  calm_tail_ = std::min(*tail, calm);
}

}  // namespace gimbal
