#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace gimbal::coordination {

// The links that count as cut: those that are broken, and those that keep breaking. A lossy link
// seems whole whenever it is idle, and each new try stops the writes that depend on it.
class CutLinks {
 public:
  // The lower id is first.
  using Link = std::pair<ServerId, ServerId>;

  void Review(const std::set<Link>& broken, Instant now);

  bool Has(ServerId a, ServerId b) const { return until_.contains(std::minmax(a, b)); }
  bool AnyEndsAt(ServerId id) const { return spells_.contains(id) && spells_.at(id).lasts; }
  std::vector<ServerId> OtherEnds(ServerId id) const;

 private:
  // Times in a row that a server has had links cut, with no long calm between.
  struct Spells {
    int count = 0;
    Instant until;
    bool lasts = false;
  };

  std::map<Link, Instant> until_;
  std::map<ServerId, Spells> spells_;
};

}  // namespace gimbal::coordination
