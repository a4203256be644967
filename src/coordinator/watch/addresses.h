#pragma once

#include <map>
#include <set>

#include "coordinator/event_log.h"
#include "coordinator/watch/reports.h"
#include "wire/cluster_map.h"

namespace gimbal::coordination {

// The part of the failure detector that judges the addresses which servers announce. Its answers
// change only in Review().
class Addresses {
 public:
  Addresses(const Reports& reports, EventLog& events) : reports_(reports), events_(events) {}

  void TakeDial(ServerId id, bool reached) { dialled_[id] = reached; }
  void Review(const ClusterMap& map);

  bool WasDialled(ServerId id) const { return judged_.contains(id); }
  // Nothing answers at its address, or another server may be the one that does.
  bool IsUnreachable(ServerId id) const { return unreachable_.contains(id); }
  // It is unreachable, and has joined with a host that the cluster did not know. So any copies
  // that it has were given to it before that was known, and no client has used them there.
  bool IsUnreachableNewcomer(ServerId id) const {
    return IsUnreachable(id) && newcomers_.contains(id);
  }
  bool IsAnyUnreachable() const { return !unreachable_.empty(); }

 private:
  void NoteNewcomers(const ClusterMap& map);
  std::set<ServerId> FindUndialled(const ClusterMap& map) const;
  std::set<ServerId> FindClashing(const ClusterMap& map);

  const Reports& reports_;
  EventLog& events_;
  // Whether the latest dial of each server's address got through.
  std::map<ServerId, bool> dialled_;
  std::set<ServerId> judged_;
  // Those that joined with a new host, and have not been reached there.
  std::set<ServerId> newcomers_;
  // Those that have announced the address of a server with tablets, while that one ran on.
  std::set<ServerId> impostors_;
  std::set<ServerId> unreachable_;
};

}  // namespace gimbal::coordination
