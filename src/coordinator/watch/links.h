#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/time.h"
#include "coordinator/watch/patience.h"
#include "coordinator/watch/reports.h"
#include "wire/cluster_map.h"

namespace gimbal::coordination {

// What shards say of each other's silence. If the silent one still reports, the link is at fault.
class Links {
 public:
  Links(const Clock& clock, const Reports& reports, Patience& patience)
      : clock_(clock), reports_(reports), patience_(patience) {}

  void Take(NodeId from, const std::vector<ServerId>& silent);
  // Brings the answers below up to date.
  void Review(const ClusterMap& map);

  // A shard has lately called it silent.
  bool IsAccused(ServerId id) const { return accused_.contains(id); }
  bool IsBroken(ServerId a, ServerId b) const { return broken_.contains(std::minmax(a, b)); }
  bool AnyBroken(const Nodes& nodes) const;
  size_t CountBroken(ServerId id) const;
  // Links between unrelated servers have lately fallen silent together. More traffic would not
  // help.
  bool IsCongested() const { return clock_.Now() < congested_until_ || patience_.IsCongested(); }
  // It has, or lately had, a broken link; so it may well have others that nobody has tried.
  bool IsShaky(ServerId id) const { return broken_at_.contains(id); }

 private:
  struct Complaint {
    Instant first_at;
    Instant last_at;
    // The accused has complained of the accuser too, which a server that was paused does not.
    bool mutual = false;
  };
  using Link = std::pair<ServerId, ServerId>;

  // The links that are complained of though both ends report, with how long that has been so.
  std::map<Link, Duration> FindSilent() const;
  void MatchComplaints();
  void NoteCongestion(const std::map<Link, Duration>& silent);

  const Clock& clock_;
  const Reports& reports_;
  Patience& patience_;
  std::map<NodeId, std::map<ServerId, Complaint>> complaints_;

  std::set<ServerId> accused_;
  std::set<Link> broken_;
  std::map<ServerId, Instant> broken_at_;
  Instant congested_until_;
  // Those whose present silence has had more company than two faults could explain.
  std::set<Link> silent_in_company_;
};

}  // namespace gimbal::coordination
