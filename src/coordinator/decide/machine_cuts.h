#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// The pairs of machines that any broken link joins. Only links in use are tested, so the others
// between those machines are likely to be broken too, and a hub must not depend on them.
class MachineCuts {
 public:
  // By the links of `servers` to any that is live.
  MachineCuts(const Context& context, const std::vector<const ServerInfo*>& servers) {
    for (const ServerInfo* server : servers) {
      for (const ServerId peer : context.detector.CutOffFrom(server->id)) {
        if (!context.map().IsLive(peer)) continue;
        apart_.emplace(std::minmax(server->host, context.Server(peer).host));
      }
    }
  }

  bool AreApart(const std::string& one, const std::string& other) const {
    return apart_.contains(std::minmax(one, other));
  }

 private:
  std::set<std::pair<std::string, std::string>> apart_;
};

}  // namespace gimbal::coordination
