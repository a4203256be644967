#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "shard/forwarded_request.h"
#include "shard/shard_group.h"

namespace gimbal {

struct SessionServices;

// One shard's end of the forwarding between a server's shards. It sends the requests of its own
// multiplexed connections, and runs each request that it receives in an idle Session, which stays
// with the request until it is answered. So these requests follow the same rules as any other.
//
// - Connections share the shard's time through the run queue, as ordinary ones do.
// - A request's memory is charged to its connection, so it is dropped when that closes.
// - While too many bytes of replies wait for a commit, or to reach or leave the connection, a
//   request whose reply would be long is refused, and changes nothing.
class SessionPool {
 public:
  // `services` is not used until a later call.
  SessionPool(SessionServices& services, ShardGroup& group, uint16_t shard);
  SessionPool(const SessionPool&) = delete;
  SessionPool& operator=(const SessionPool&) = delete;
  ~SessionPool();

  // It leaves at the next Flush() or Receive().
  void Send(uint16_t shard, std::unique_ptr<ForwardedRequest> request);
  // Has every shard drop the requests of the connections that are closed.
  void AnnounceClosing();

  // For each run of a request.
  void LimitReply(const ForwardedRequest& request, WorkBudget& budget) const;

  // Runs the requests that have arrived, and delivers the replies.
  void Receive();
  // Sends requests and replies to their shards.
  void Flush();

 private:
  class Worker;
  class Backlog;

  void Admit(std::unique_ptr<ForwardedRequest> request);
  void Run(std::unique_ptr<ForwardedRequest> request);
  void Finish(Worker& worker);
  std::unique_ptr<Worker> TakeFromBusy(Worker& worker);
  void Return(std::unique_ptr<ForwardedRequest> request);
  void Refuse(std::unique_ptr<ForwardedRequest> request, std::string_view why);
  void DropClosed();

  SessionServices& services_;
  ShardGroup& group_;
  const uint16_t shard_;
  // By the shard that they go to.
  std::vector<Inbox::Batch> outgoing_;
  bool has_outgoing_ = false;
  Inbox::Batch incoming_;
  // Of the connections with requests that did not fit in the turn that received them.
  absl::flat_hash_map<const ReturnAddress*, std::unique_ptr<Backlog>> backlogs_;
  std::vector<const ReturnAddress*> emptied_backlogs_;
  std::vector<std::unique_ptr<Worker>> idle_;
  std::vector<std::unique_ptr<Worker>> busy_;
  // Those among `busy_` that have their reply.
  std::vector<Worker*> answered_;
  // Of the long replies that wait for a commit, which no connection's account shows.
  size_t uncommitted_bytes_ = 0;
};

}  // namespace gimbal
