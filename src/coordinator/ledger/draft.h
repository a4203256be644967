#pragma once

#include <map>
#include <string>
#include <vector>

#include <functional>
#include <set>
#include "base/time.h"
#include "coordinator/ledger/changes.h"
#include "coordinator/ledger/ledger.h"
#include "wire/cluster_map.h"

namespace gimbal::coordination {

using SomeTablets = std::vector<std::reference_wrapper<const Tablet>>;

// The map as it will be once every decision so far is recorded. Decisions read and change this;
// servers never see it. It ends with the term, so nothing is ever undone.
class Draft {
 public:
  // `random` gives the cluster's number if nothing is recorded yet, and otherwise how many versions
  // the term skips.
  Draft(const Clock& clock, const ClusterMap& recorded, uint64_t random);

  // Its version() means nothing. A change of tablets invalidates references to tablets.
  const ClusterMap& map() const { return map_; }
  // The first version that will have the changes made so far.
  MapVersion version() const { return changes_.empty() ? taken_version_ : next_version_; }
  // Since this coordinator first saw the tablet's epoch.
  Duration Age(const Tablet& tablet) const;
  // Since it first saw that epoch as started; zero for a proposal.
  Duration TimeServed(const Tablet& tablet) const;

  // In slot order. Most rounds of decisions need to look at no others.
  SomeTablets Unsettled() const { return TabletsAt(unsettled_); }
  // Those, and the tablets with a member that is down.
  SomeTablets UnsettledOrShort();

  void PutServer(const ServerInfo& server);
  void RemoveServer(ServerId id) { Apply({.servers_removed = {id}}, map_.balancer_on()); }
  // Only for Operations::Write(). They must cover the tablets that they overlap.
  void PutTablets(std::vector<Tablet> tablets);
  void PutCoverage(Coverage coverage) {
    Apply({.coverage = {std::move(coverage)}}, map_.balancer_on());
  }
  void SetBalancer(bool on) { Apply({}, on); }
  // The map, which has no tablets yet, goes on as that of a cluster which etcd has forgotten. Its
  // next version will be far above `seen`.
  void ContinueCluster(uint64_t cluster, MapVersion seen);
  // The store has lost the map and the notes, so the next batch has them whole. It has the `stale`
  // notes instead.
  void RecordAgain(const Notes& notes, const Notes& stale);
  // An empty value deletes the note.
  void PutNote(const std::string& name, std::string value) { notes_[name] = std::move(value); }
  void WhenRecorded(Admin::Done done) { waiters_.push_back(std::move(done)); }

  bool HasBatch() const { return !changes_.empty() || !notes_.empty() || !waiters_.empty(); }
  Batch TakeBatch();

 private:
  void Apply(MapUpdate update, bool balancer_on);
  SomeTablets TabletsAt(const std::set<Slot>& firsts) const;
  bool IsUnsettledOrShort(const Tablet& tablet) const;

  const Clock& clock_;
  ClusterMap map_;
  uint64_t cluster_;
  MapVersion taken_version_;
  MapVersion next_version_;
  bool takes_a_snapshot_ = false;
  bool is_rebuilt_ = false;
  // By first slot.
  std::map<Slot, Instant> proposed_at_;
  std::map<Slot, Instant> started_at_;
  std::set<Slot> unsettled_;
  // It is made anew after a server has gone down or come back.
  std::optional<std::set<Slot>> unsettled_or_short_;

  Changes changes_;
  Notes notes_;
  std::vector<Admin::Done> waiters_;
};

}  // namespace gimbal::coordination
