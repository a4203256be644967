#pragma once

#include <map>
#include <optional>

#include "protocol/cluster_map.h"
#include "replication/context.h"

namespace gimbal {

// Chooses the node to pull from. Among a tablet's donors and other members, it prefers the one that
// is likeliest to answer and has the fewest of this puller's requests.
class DonorChoice {
 public:
  explicit DonorChoice(Context& context) : context_(context) {}

  // Returns nothing if every live candidate has refused.
  std::optional<NodeId> Pick(const Tablet& tablet, const Nodes& refused) const;
  // Whether `node` is a live candidate, and likely to have all the data.
  bool IsGood(const Tablet& tablet, NodeId node) const;
  // Whether `node` has lately let a request time out, and answered nothing since.
  bool IsShunned(NodeId node) const;

  void OnAsked(NodeId node);
  void OnAnswered(NodeId node);
  // Reports that a pull has timed out. If the donor has answered nothing since `asked_at`, it is
  // avoided for a while and this returns true. Otherwise only one message was lost.
  bool OnTimedOut(NodeId node, Instant asked_at);
  // Forgets what was learnt about donors. Call it only when no pull is in flight.
  void Forget() { experience_.clear(); }

 private:
  struct Experience {
    int in_flight = 0;
    uint64_t last_asked = 0;
    Instant answered_at = Instant::min();
    Instant shunned_until = Instant::min();
  };

  Context& context_;
  std::map<NodeId, Experience> experience_;
  uint64_t asked_ = 0;
};

}  // namespace gimbal
