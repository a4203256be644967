#pragma once

#include <functional>
#include <string_view>

#include "command/table.h"

namespace gimbal {

// Returns true, having written the error, if the node cannot know yet which slots are its own.
bool RefuseWithoutAMap(const NodeView& node, Reply& reply);

// The same if the client has dialled another server, whose name still leads here. The connection
// is closed, so that the name is looked up again.
bool RefuseAMisdial(NodeCall& call);

// That, or if the client would take this backup's answer for that of its primaries. No answer can
// be right, since clients differ on which slots those are.
bool RefuseToStandIn(NodeCall& call);

// Whether a step that got this error may succeed if it is simply tried again.
bool IsTransient(std::string_view error);

// One server's part of a client's SCAN or FLUSHALL of every primary. The client may have loaded its
// map from a node that is ahead of this one, so the part begins only when this one has caught up.
// It runs at whichever shard has the connection, which asks the others as it would another server.
class NodeSweep : public Procedure {
 public:
  std::vector<Slot> NextRound(const RoundOutcome& last, Reply& reply) final;
  bool Sleep(const std::function<void()>& wake) override;

 protected:
  // `is_first` unless the client has been answered here before in this sweep.
  NodeSweep(const NodeCall& call, Sweep sweep, bool is_first);

  // As NextRound(), once the map will do.
  virtual std::vector<Slot> Continue(const RoundOutcome& last, Reply& reply) = 0;

  // Writes the reply of a request whose time has run out before the map would do.
  virtual void GiveUp(Reply& reply) const;

  const SweptSlots::AtAddress& slots() const;
  // If not, the tablet's steps are run here: they succeed, or wait for a failover, or say what is
  // wrong.
  bool MustAskTheOwner(const Tablet& tablet) const;

  NodeView& node_;
  SweepServices& services_;
  SweepRelay::Channel channel_;
  const bool is_first_;

 private:
  bool MapWillDo() const;

  const Sweep sweep_;
  const PortOffset port_;
  SharedNodeState& shared_;
  const Instant arrived_;
  // The client's earlier requests may have gone to another shard, whose map was this new.
  const MapVersion earlier_map_;
  bool has_begun_ = false;
};

}  // namespace gimbal
