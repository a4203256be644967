#pragma once

#include <array>
#include <map>
#include <set>
#include <utility>

#include "base/time.h"
#include "coordinator/watch/verdict.h"
#include "wire/report_messages.h"

namespace gimbal::coordination {

// Adds up what both ends say of each link, and turns it into evidence about each server.
//
// A slow server makes all its own links slow, and only one link of each peer. So a server's figure
// is the lower median of its links'. The memory is in proportion to the links that are in use.
class LinkQuality {
 public:
  void Take(ServerId from, const LinkReport& report);

  // Ends a period. There is no evidence about a server that was overloaded in it, or that had fewer
  // than two links to servers that were not. `filling` is left for the caller to set.
  std::map<ServerId, SpeedEvidence> EndPeriod();

 private:
  // Losses are rare, so they are counted over several periods. The current one is first.
  using Periods = std::array<LinkCounts, 3>;

  std::map<std::pair<ServerId, ServerId>, Periods> links_;
  std::set<ServerId> overloaded_;
};

}  // namespace gimbal::coordination
