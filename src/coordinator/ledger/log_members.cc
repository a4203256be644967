#include "coordinator/ledger/log_members.h"

#include <algorithm>

#include "coordinator/decide/proposal.h"
#include "coordinator/ledger/schema.h"

namespace gimbal::coordination {
namespace {

bool HasALogMember(const Tablet& recorded) {
  return recorded.members.size() > kCopies && Includes(recorded.stand_ins, recorded.members.back());
}

}  // namespace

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
    if (!HasALogMember(tablet)) continue;
    Tablet& drafted = found.emplace_back(tablet);
    for (Nodes* nodes : {&drafted.members, &drafted.filling, &drafted.stand_ins}) {
      nodes->erase(std::remove(nodes->begin(), nodes->end(), last), nodes->end());
    }
    drafted.log_members = {last};
  }
  return found;
}

std::optional<MapUpdate> FromStoredUpdate(std::string_view stored) {
  StoredPrefix prefix;
  MapUpdate update;
  if (!Decode(stored, prefix) || !Decode(stored, update)) return std::nullopt;
  std::vector<Tablet> true_ones;
  if (!stored.empty() && !Decode(stored, true_ones)) return std::nullopt;
  auto next = true_ones.begin();
  for (Tablet& tablet : update.tablets) {
    if (next != true_ones.end() && next->slots == tablet.slots) tablet = std::move(*next++);
  }
  return update;
}

}  // namespace gimbal::coordination
