#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/time.h"
#include "coordinator/watch/reports.h"

namespace gimbal::coordination {

// What shards say of each other's silence. If the silent one still reports, the link is at fault.
class Links {
 public:
  Links(const Clock& clock, const Reports& reports, Duration grace)
      : clock_(clock), reports_(reports), grace_(grace) {}

  void Take(NodeId from, const std::vector<ServerId>& silent);
  // Brings the answers below up to date.
  void Review();

  // A shard has lately called it silent.
  bool IsAccused(ServerId id) const { return accused_.contains(id); }
  bool IsBroken(ServerId a, ServerId b) const { return broken_.contains(std::minmax(a, b)); }
  bool AnyBroken(const Nodes& nodes) const;
  size_t CountBroken(ServerId id) const;
  // It has, or lately had, a broken link; so it may well have others that nobody has tried.
  bool IsShaky(ServerId id) const { return broken_at_.contains(id); }

 private:
  struct Complaint {
    Instant first_at;
    Instant last_at;
  };

  bool BlamesTheLink(ServerId accuser, ServerId accused, const Complaint& complaint) const;

  const Clock& clock_;
  const Reports& reports_;
  const Duration grace_;
  std::map<NodeId, std::map<ServerId, Complaint>> complaints_;

  std::set<ServerId> accused_;
  std::set<std::pair<ServerId, ServerId>> broken_;
  std::map<ServerId, Instant> broken_at_;
};

}  // namespace gimbal::coordination
