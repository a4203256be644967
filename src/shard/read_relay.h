#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "shard/request.h"
#include "shard/session_services.h"
#include "wire/message.h"

namespace gimbal {

// Stock clients take a replica to have all of its primary's slots, and a server backs up only some
// of them (command/node/topology.h). It has a member answer reads of the others. This is one
// shard's part in that, at both ends.
//
// The read stays in the waitlist meanwhile, and so keeps its deadline and its place in HeldOrder.
// The member runs it after it arrived and before it is answered, so it is linearizable. It takes
// along the reads that wait behind it, and the member answers those that it can at once, in order.
class ReadRelay final : private Requester {
 public:
  // `services` is not used until a later call.
  ReadRelay(SessionServices& services, const ClusterMap& map, Outbox& outbox)
      : services_(services), map_(map), outbox_(outbox) {}

  static bool IsAReplicasRead(const ClientState& client, const Route& route) {
    return client.read_only && client.port != kPrimaryPort && !client.multiplexed && route.slot &&
           !route.writes;
  }
  // Whether clients are told that the connection's port is a replica for this read.
  bool IsExpected(const ClientState& client, const Route& route) const {
    return IsAReplicasRead(client, route) && IsReplicaOf(*route.slot, client.port);
  }

  // The request must be in the waitlist. Returns what it then waits for.
  Wait Send(const Request& request);
  void OnReply(NodeId from, const RelayedReply& reply);
  // Runs the reads again that may have been lost, and those that there is room for now.
  void Advance(Instant now);

  void OnRead(NodeId from, const RelayedRead& read);

 private:
  // Replies share a link with the logs, and no account shows them, so few may be awaited from one
  // server at once.
  struct Window {
    size_t size = 0;
    // By the read's id: when it is taken to be lost.
    std::map<uint64_t, Instant> sent;
    std::deque<uint64_t> queued;
  };
  struct Windows {
    // A read counts as small until it has been refused for not being so.
    Window small{128};
    Window large{1};
  };
  struct Asker {
    NodeId node;
    uint64_t id = 0;
  };

  bool IsReplicaOf(Slot slot, PortOffset port) const;
  NodeId ChooseMember(const Request& request) const;
  std::vector<Request*> ReadsBehind(const Request& first) const;
  void Advance(Window& window, Instant lost_by);
  bool Wake(uint64_t id);
  // On an error the call has no slot, and `error` the reply.
  Call Resolve(const RelayedRead& read, Args& args, std::string& error);
  // False, with nothing sent, unless the first read can be answered at once.
  bool AnswerTogether(NodeId from, const RelayedRead& read);
  void OnReturned(std::unique_ptr<Request> request) override;
  void OnCostlyRequestRan(Request& /*request*/) override {}

  SessionServices& services_;
  const ClusterMap& map_;
  Outbox& outbox_;
  std::map<ServerId, Windows> windows_;
  std::shared_ptr<ReturnAddress> address_;
  // Of the reads that are running here, by their numbers.
  absl::flat_hash_map<uint64_t, Asker> askers_;
  uint64_t last_number_ = 0;
};

}  // namespace gimbal
