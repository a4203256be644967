#include "coordinator/watch/cut_links.h"

namespace gimbal::coordination {
namespace {

constexpr Duration kProbationMin = 10s;
constexpr int kDoublingsMax = 3;
constexpr Duration kForgivenAfter = 1min;

// A first cut ends as soon as it is mended.
Duration ProbationAfter(int spells) {
  return spells < 2 ? Duration{} : kProbationMin * (1 << std::min(spells - 2, kDoublingsMax));
}

}  // namespace

void CutLinks::Review(const std::set<Link>& broken, Instant now) {
  for (const Link& link : broken) {
    for (const ServerId end : {link.first, link.second}) {
      Spells& spells = spells_[end];
      if (!std::exchange(spells.lasts, true)) ++spells.count;
      spells.until = now + ProbationAfter(spells.count);
    }
    until_[link] = std::max(spells_[link.first].until, spells_[link.second].until);
  }
  std::erase_if(until_, [&](const auto& entry) { return entry.second < now; });
  for (auto& [id, spells] : spells_) spells.lasts = spells.until >= now;
  std::erase_if(spells_,
                [&](const auto& entry) { return now - entry.second.until > kForgivenAfter; });
}

std::vector<ServerId> CutLinks::OtherEnds(ServerId id) const {
  std::vector<ServerId> ends;
  for (const auto& [link, until] : until_) {
    if (link.first == id) ends.push_back(link.second);
    if (link.second == id) ends.push_back(link.first);
  }
  return ends;
}

}  // namespace gimbal::coordination
