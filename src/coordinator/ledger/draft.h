#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "coordinator/ledger/changes.h"
#include "coordinator/ledger/ledger.h"
#include "wire/cluster_map.h"

namespace gimbal::coordination {

// The map as it will be once every decision so far is recorded. Decisions read and change this;
// servers never see it. It ends with the term, so nothing is ever undone.
class Draft {
 public:
  // `cluster` is used if nothing is recorded yet.
  Draft(const Clock& clock, const ClusterMap& recorded, uint64_t cluster);

  // Its version() means nothing. A change of tablets invalidates references to tablets.
  const ClusterMap& map() const { return map_; }
  // The first version that will have the changes made so far.
  MapVersion version() const { return taken_version_ + (changes_.empty() ? 0 : 1); }
  // Since this coordinator first saw the tablet's epoch.
  Duration Age(const Tablet& tablet) const;

  void PutServer(const ServerInfo& server) { Apply({.servers = {server}}, map_.balancer_on()); }
  void RemoveServer(ServerId id) { Apply({.servers_removed = {id}}, map_.balancer_on()); }
  // They must cover the tablets that they overlap.
  void PutTablets(std::vector<Tablet> tablets);
  void SetBalancer(bool on) { Apply({}, on); }
  // An empty value deletes the note.
  void PutNote(const std::string& name, std::string value) { notes_[name] = std::move(value); }
  void WhenRecorded(Admin::Done done) { waiters_.push_back(std::move(done)); }

  bool HasBatch() const { return !changes_.empty() || !notes_.empty() || !waiters_.empty(); }
  Batch TakeBatch();

 private:
  void Apply(MapUpdate update, bool balancer_on);

  const Clock& clock_;
  ClusterMap map_;
  const uint64_t cluster_;
  MapVersion taken_version_;
  // By first slot.
  std::map<Slot, Instant> proposed_at_;

  Changes changes_;
  Notes notes_;
  std::vector<Admin::Done> waiters_;
};

}  // namespace gimbal::coordination
