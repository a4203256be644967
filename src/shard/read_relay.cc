#include "shard/read_relay.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "command/table.h"
#include "shard/forwarder.h"
#include "shard/request_runner.h"
#include "shard/standstill_watch.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

constexpr size_t kSmallReadBytesMax = size_t{64} * 1024;

// It names no slot, since the reply does not.
Wait ForRelayedReply(uint64_t id) { return {.what = Wait::For::kRelay, .value = id}; }

}  // namespace

bool ReadRelay::IsReplicaOf(Slot slot, PortOffset port) const {
  return services_.commands.map_replies().topology().IsReplicaOf(slot, services_.self.server, port);
}

// A client may have chosen this replica for its zone. A repeat goes to the owner.
NodeId ReadRelay::ChooseMember(const Request& request) const {
  const Tablet& tablet = *map_.FindTablet(*request.call.route.slot);
  if (request.at_shard.was_held) return tablet.Owner();
  for (const NodeId member : tablet.members) {
    if (map_.IsLive(member.server) && !Includes(tablet.filling, member) &&
        member.server != services_.self.server &&
        map_.FindServer(member.server)->zone == services_.commands.node().Server().zone) {
      return member;
    }
  }
  return tablet.Owner();
}

Wait ReadRelay::Send(const Request& request) {
  const uint64_t id = request.at_shard.serial;
  const bool is_small = !request.costly && request.args.MemoryBytes() <= kSmallReadBytesMax;
  Window& window = is_small ? small_ : large_;
  if (window.sent.size() == window.size) {
    window.queued.push_back(id);
    return ForRelayedReply(id);
  }
  window.sent[id] = services_.clock.Now() + (is_small ? kSuspicion : kHoldMax);
  const Args args = request.args.args();
  outbox_.Send(ChooseMember(request), RelayedRead{id,
                                                  *request.call.route.slot,
                                                  {args.begin(), args.end()},
                                                  request.call.protocol == Protocol::kResp3,
                                                  is_small,
                                                  request.call.route.cost_max_ms});
  return ForRelayedReply(id);
}

void ReadRelay::OnReply(const RelayedReply& reply) {
  small_.sent.erase(reply.id);
  if (!reply.is_large) large_.sent.erase(reply.id);
  Request* request = services_.waitlist.FirstHeldFor(ForRelayedReply(reply.id));
  if (request == nullptr) return;
  if (!reply.is_large) {
    Mark("read.relayed");
    services_.runner.Answer(*request, reply.resp);
  } else if (!std::exchange(request->costly, true)) {
    services_.waitlist.Wake(*request);
  }
}

bool ReadRelay::Wake(uint64_t id) {
  Request* request = services_.waitlist.FirstHeldFor(ForRelayedReply(id));
  if (request != nullptr) services_.waitlist.Wake(*request);
  return request != nullptr;
}

void ReadRelay::Advance(Instant now) {
  for (Window* window : {&small_, &large_}) {
    std::erase_if(window->sent, [&](const auto& sent) {
      if (sent.second <= now) window->queued.push_back(sent.first);
      return sent.second <= now;
    });
    for (size_t room = window->size - window->sent.size(); room > 0 && !window->queued.empty();
         window->queued.pop_front()) {
      if (Wake(window->queued.front())) --room;
    }
  }
}

void ReadRelay::OnRead(NodeId from, const RelayedRead& read) {
  const Instant now = services_.clock.Now();
  Args args = read.args;
  std::string error;
  Reply reply(error, read.is_resp3 ? Protocol::kResp3 : Protocol::kResp2);
  Call call{.route = services_.commands.ResolveRelayed(args, read.slot, reply),
            .protocol = reply.protocol(),
            .backups_may_read = true,
            .small_only = read.small_only,
            .keeps_order = false};
  if (!call.route.slot) {
    if (error.empty()) reply.Error("ERR only a read of keys can be relayed");
    return outbox_.Send(from, RelayedReply{read.id, error});
  }
  call.route.cost_max_ms = std::min<int64_t>(read.cost_max_ms, kRequestWorkMax / 1ms);
  call.route.clock_doubted_at = services_.standstills.Check(now);
  if (address_ == nullptr) {
    address_ = std::make_shared<ReturnAddress>(services_.self.shard, static_cast<Requester&>(*this),
                                               /*reaches_siblings=*/false);
  }
  auto request = std::make_unique<Request>(address_, call);
  request->arrived = now;
  request->deadline = now + kHoldMax;
  request->args.Assign(args);
  request->at_connection.number = ++last_number_;
  askers_[last_number_] = {from, read.id};
  services_.forwarder.Admit(std::move(request));
}

void ReadRelay::OnReturned(std::unique_ptr<Request> request) {
  const Asker asker = askers_.extract(request->at_connection.number).mapped();
  const bool is_large = request->call.small_only && request->reply.starts_with("-LARGE ");
  outbox_.Send(asker.node, RelayedReply{asker.id, request->reply, is_large});
}

}  // namespace gimbal
