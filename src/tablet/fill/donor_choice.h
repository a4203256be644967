#pragma once

#include <map>
#include <optional>
#include <set>

#include "tablet/context.h"
#include "tablet/fill/fill.h"
#include "wire/cluster_map.h"

namespace gimbal {

// Picks whom to pull from: of a tablet's lineage and other members, the one that is likeliest to
// answer and least busy with this puller's requests.
class DonorChoice {
 public:
  explicit DonorChoice(Context& context) : context_(context) {}

  // Nothing if every live candidate has refused.
  std::optional<NodeId> Pick(const Tablet& tablet, const Nodes& refused) const;
  // The same for a sweep, which spares the links of servers that have a tablet's last copy.
  std::optional<NodeId> PickForSweep(const Tablet& tablet, const SlotTask& task);
  // The last complete member should send each slot once. So its two fillers begin at opposite
  // ends, and ask each other first for every slot. This is the other filler of such a tablet.
  std::optional<NodeId> PartnerIn(const Tablet& tablet) const;
  // Whether `node` is a live candidate, and likely to have all the data.
  bool IsGood(const Tablet& tablet, NodeId node) const;

  bool IsShunned(NodeId node) const;

  void OnAsked(NodeId node);
  void OnAnswered(NodeId node);
  // A donor that has not answered anything since `asked_at` is avoided for a while, and then this
  // returns true. Otherwise only a message was lost.
  bool OnTimedOut(NodeId node, Instant asked_at);
  // Once nothing is in flight.
  void Forget() { experience_.clear(); }

 private:
  struct Experience {
    int in_flight = 0;
    uint64_t last_asked = 0;
    Instant answered_at = Instant::min();
    Instant shunned_until = Instant::min();
  };

  std::optional<NodeId> Best(const Tablet& tablet, const Nodes& refused, const Nodes& passed_over,
                             std::optional<NodeId> partner) const;

  Context& context_;
  // Of some tablet, as of this map.
  std::set<ServerId> last_holders_;
  MapVersion surveyed_ = 0;
  std::map<NodeId, Experience> experience_;
  uint64_t asked_ = 0;
};

}  // namespace gimbal
