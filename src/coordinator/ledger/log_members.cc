#include "coordinator/ledger/log_members.h"

#include <algorithm>

namespace gimbal::coordination {

void MergeLogMembers(Tablet& drafted) {
  for (const NodeId node : drafted.log_members) {
    for (Nodes* nodes : {&drafted.members, &drafted.filling, &drafted.stand_ins}) {
      nodes->push_back(node);
    }
    // To servers, every member of a settled epoch is complete.
    if (drafted.IsSettled()) drafted.settled = Epoch{static_cast<uint32_t>(drafted.epoch) - 1};
  }
  drafted.log_members.clear();
}

std::vector<Tablet> WithLogMembersApart(const ClusterMap& recorded) {
  std::vector<Tablet> found;
  for (const Tablet& tablet : recorded.tablets()) {
    const NodeId last = tablet.members.back();
    if (tablet.members.size() == kCopies || !Includes(tablet.stand_ins, last)) continue;
    Tablet& drafted = found.emplace_back(tablet);
    for (Nodes* nodes : {&drafted.members, &drafted.filling, &drafted.stand_ins}) {
      nodes->erase(std::remove(nodes->begin(), nodes->end(), last), nodes->end());
    }
    drafted.log_members = {last};
  }
  return found;
}

}  // namespace gimbal::coordination
