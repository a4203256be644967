#include "command/node/node_sweep.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "base/marks.h"

namespace gimbal {

bool RefuseWithoutAMap(const NodeView& node, Reply& reply) {
  if (!node.Map().tablets().empty()) return false;
  ReplyTryAgain(reply, "this node has no map of the slots yet");
  return true;
}

bool RefuseAMisdial(NodeCall& call) {
  const ServerInfo& self = call.node.Server();
  const auto was_dialled = [&](const ServerInfo& server) {
    const ClientAddress address = server.AddressForClients();
    return address.port == self.AddressForClients().port &&
           absl::EqualsIgnoreCase(address.host, call.client.dialled_host);
  };
  const auto is_meant = [&](const auto& entry) {
    return entry.second.name != self.name && was_dialled(entry.second);
  };
  if (call.client.dialled_host.empty() || was_dialled(self) ||
      std::ranges::none_of(call.node.Map().servers(), is_meant)) {
    return false;
  }
  call.client.quit = true;
  ReplyTryAgain(call.reply, "the name that was dialled is another server's");
  return true;
}

bool RefuseToStandIn(NodeCall& call) {
  if (RefuseAMisdial(call)) return true;
  if (!call.AtReplica() || !call.client.read_only) return false;
  call.reply.Error("ERR a replica cannot list or count keys for its primaries: ask them");
  return true;
}

bool IsTransient(std::string_view error) {
  return error.starts_with("-MOVED") || error.starts_with("-TRYAGAIN") ||
         error.starts_with("-UNCERTAIN");
}

NodeSweep::NodeSweep(const NodeCall& call, Sweep sweep, bool is_first)
    : node_(call.node),
      services_(call.sweeps),
      channel_(call.sweeps.relay),
      is_first_(is_first),
      sweep_(sweep),
      port_(call.client.port),
      shared_(call.commands.shared()),
      arrived_(call.node.MonotonicNow()),
      earlier_map_(shared_.swept_by_map.Get()) {}

bool NodeSweep::MapWillDo() const {
  if (is_first_) return node_.HasEveryMapShownBy(arrived_) || Planted("sweep.trusts_an_old_map");
  return node_.Map().version() >= earlier_map_ || Planted("scan.goes_on_with_an_older_map") ||
         node_.HasEveryMapShownBy(arrived_);
}

std::vector<Slot> NodeSweep::NextRound(const RoundOutcome& last, Reply& reply) {
  if (!has_begun_) {
    if (RefuseWithoutAMap(node_, reply)) return {};
    if (!MapWillDo()) {
      if (last.late) GiveUp(reply);
      return {};
    }
    has_begun_ = true;
    if (port_ == kPrimaryPort || !slots().swept[sweep_].empty()) {
      node_.OnSweep(sweep_);
      if (sweep_ == Sweep::kFlush) shared_.flushed_at.RaiseTo(node_.MonotonicNow());
    }
  }
  return Continue(last, reply);
}

void NodeSweep::GiveUp(Reply& reply) const {
  ReplyTryAgain(reply, "this node cannot learn whether its map is current");
}

const SweptSlots::AtAddress& NodeSweep::slots() const {
  shared_.swept_by_map.RaiseTo(node_.Map().version());
  return services_.slots.At(port_);
}

bool NodeSweep::Sleep(const std::function<void()>& wake) {
  channel_.Sleep(wake);
  return true;
}

bool NodeSweep::MustAskTheOwner(const Tablet& tablet) const {
  const bool is_own = port_ == kPrimaryPort && tablet.Owner() == node_.Self();
  return !is_own && node_.Map().IsLive(tablet.Owner().server);
}

}  // namespace gimbal
