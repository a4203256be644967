#pragma once

#include <array>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/time.h"
#include "coordinator/watch/verdict.h"
#include "wire/report_messages.h"

namespace gimbal::coordination {

// The lower id is first.
using Link = std::pair<ServerId, ServerId>;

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

  // Of the last period, with the overloaded servers too.
  struct Strain {
    std::vector<Link> links;
    size_t links_in_use = 0;
    double typical_sent_per_second = 0;
  };
  const Strain& strain() const { return strain_; }

 private:
  struct Output {
    // The mean of its shards' reports.
    double sent_per_second = 0;
    int reports = 0;
    bool link_is_full = false;
    uint8_t percent_stolen = 0;
  };
  // Losses are rare, so they are counted over several periods. The current one is first.
  using Periods = std::array<LinkCounts, 3>;

  std::map<Link, Periods> links_;
  std::set<ServerId> overloaded_;
  std::map<ServerId, Output> outputs_;
  Duration usual_round_trip_ = 1h;
  Strain strain_;
};

}  // namespace gimbal::coordination
