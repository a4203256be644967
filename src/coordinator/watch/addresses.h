#pragma once

#include <map>
#include <set>
#include <utility>

#include "coordinator/event_log.h"
#include "coordinator/watch/reports.h"
#include "wire/cluster_map.h"

namespace gimbal::coordination {

// The part of the failure detector that judges the addresses which servers announce. Its answers
// change only in Review().
class Addresses {
 public:
  Addresses(const Reports& reports, EventLog& events) : reports_(reports), events_(events) {}

  void TakeDial(ServerId id, bool reached);
  void Review(const ClusterMap& map);

  bool WasDialled(ServerId id) const { return judged_.contains(id); }
  // Nothing answers at its address, or another server may be the one that does.
  bool IsUnreachable(ServerId id) const { return unreachable_.contains(id); }
  // It is unreachable, and has joined with a host that the cluster did not know. So any copies
  // that it has were given to it before that was known, and no client has used them there.
  bool IsUnreachableNewcomer(ServerId id) const {
    return IsUnreachable(id) && newcomers_.contains(id);
  }
  // One dial may have failed only because it began while the server was cut off.
  bool StaysUnreachable(ServerId id) const { return IsUnreachable(id) && KeepsFailing(id); }
  // No dial has got through to this process, though some have to others. Its name may still lead to
  // where the last one ran, so it is not made an owner while another member can be.
  bool IsUnproven(ServerId id) const { return !reached_.empty() && !reached_.contains(id); }
  // A dial has got through, or they keep failing and that is put down to a firewall.
  bool IsAccepted(ServerId id) const { return reached_.contains(id) || excused_.contains(id); }
  bool IsAnyUnreachable() const { return !unreachable_.empty(); }

  // Only the coordinator that admits a server sees that it is new, so the roster records these, and
  // each term begins with what was recorded.
  const std::set<ServerId>& newcomers() const { return newcomers_; }
  void SetNewcomers(std::set<ServerId> recorded) { newcomers_ = std::move(recorded); }

 private:
  bool KeepsFailing(ServerId id) const;
  void NoteNewcomers(const ClusterMap& map);
  std::set<ServerId> FindUndialled(const ClusterMap& map) const;
  std::set<ServerId> FindClashing(const ClusterMap& map);

  const Reports& reports_;
  EventLog& events_;
  // Whether the latest dial of each server's address got through.
  std::map<ServerId, bool> dialled_;
  // How many dials in a row have failed while the server was heard.
  std::map<ServerId, size_t> failures_;
  std::set<ServerId> judged_;
  std::set<ServerId> reached_;
  std::set<ServerId> excused_;
  // Those that joined with a new host, and have not been reached there.
  std::set<ServerId> newcomers_;
  // Those that have announced the address of a server with tablets, while that one ran on.
  std::set<ServerId> impostors_;
  std::set<ServerId> unreachable_;
};

}  // namespace gimbal::coordination
