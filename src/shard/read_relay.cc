#include "shard/read_relay.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "command/table.h"
#include "shard/forwarder.h"
#include "shard/request_runner.h"
#include "shard/shared_reader.h"
#include "shard/standstill_watch.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

constexpr size_t kSmallReadBytesMax = size_t{64} * 1024;

// It names no slot, since the reply does not.
Wait ForRelayedReply(uint64_t id) { return {.what = Wait::For::kRelay, .value = id}; }

bool IsRefusedAsLarge(std::string_view reply) { return reply.starts_with("-LARGE "); }

std::vector<std::string_view> WordsOf(const Request& request) {
  const Args args = request.args.args();
  return {args.begin(), args.end()};
}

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

// Whatever came before them in their slot has been answered, so they need only keep their order.
std::vector<Request*> ReadRelay::ReadsBehind(const Request& first) const {
  if (first.at_shard.followers == 0 || first.from->recalled || !first.from->stops.empty() ||
      services_.waitlist.AnyAwaitsACommitIn(*first.call.route.slot)) {
    return {};
  }
  size_t bytes = first.args.MemoryBytes();
  return services_.runner.order().NextInSlot(first, [&](const Request& later) {
    bytes += later.args.MemoryBytes();
    return later.call.may_be_relayed && later.call.ReadsKeys() && !later.costly &&
           later.call.protocol == first.call.protocol &&
           later.call.route.cost_max_ms == first.call.route.cost_max_ms &&
           bytes <= kSmallReadBytesMax;
  });
}

Wait ReadRelay::Send(const Request& request) {
  const uint64_t id = request.at_shard.serial;
  const bool is_small = !request.costly && request.args.MemoryBytes() <= kSmallReadBytesMax;
  const NodeId member = ChooseMember(request);
  Window& window = is_small ? windows_[member.server].small : windows_[member.server].large;
  if (window.sent.size() == window.size) {
    window.queued.push_back(id);
    return ForRelayedReply(id);
  }
  window.sent[id] = services_.clock.Now() + (is_small ? kSuspicion : kHoldMax);
  RelayedRead read{id,
                   *request.call.route.slot,
                   WordsOf(request),
                   request.call.protocol == Protocol::kResp3,
                   is_small,
                   request.call.route.cost_max_ms};
  if (is_small) {
    for (const Request* later : ReadsBehind(request)) {
      read.further.push_back({later->at_shard.serial, WordsOf(*later)});
    }
  }
  outbox_.Send(member, std::move(read));
  return ForRelayedReply(id);
}

void ReadRelay::OnReply(NodeId from, const RelayedReply& reply) {
  if (const auto windows = windows_.find(from.server); windows != windows_.end()) {
    windows->second.small.sent.erase(reply.id);
    if (!reply.is_large) windows->second.large.sent.erase(reply.id);
  }
  Request* request = services_.waitlist.FirstHeldFor(ForRelayedReply(reply.id));
  if (request == nullptr) return;
  if (reply.is_large) {
    if (!std::exchange(request->costly, true)) services_.waitlist.Wake(*request);
    return;
  }
  Mark("read.relayed");
  const auto behind = reply.further.empty() ? std::vector<Request*>() : ReadsBehind(*request);
  services_.runner.Answer(*request, reply.resp);
  for (size_t i = 0; i < std::min(behind.size(), reply.further.size()); ++i) {
    // One that has been answered in another way may have shown a later state than the rest have.
    if (behind[i]->at_shard.serial != reply.further[i].id) break;
    Mark("read.relayed_behind_another");
    services_.runner.Answer(*behind[i], reply.further[i].resp);
  }
}

bool ReadRelay::Wake(uint64_t id) {
  Request* request = services_.waitlist.FirstHeldFor(ForRelayedReply(id));
  if (request != nullptr) services_.waitlist.Wake(*request);
  return request != nullptr;
}

void ReadRelay::Advance(Instant now) {
  for (auto at = windows_.begin(); at != windows_.end();) {
    auto& [small, large] = at->second;
    const Instant lost_by = map_.IsLive(at->first) ? now : Instant::max();
    Advance(small, lost_by);
    Advance(large, lost_by);
    const bool is_idle =
        small.sent.empty() && small.queued.empty() && large.sent.empty() && large.queued.empty();
    at = is_idle ? windows_.erase(at) : std::next(at);
  }
}

void ReadRelay::Advance(Window& window, Instant lost_by) {
  std::erase_if(window.sent, [&](const auto& sent) {
    if (sent.second <= lost_by) window.queued.push_back(sent.first);
    return sent.second <= lost_by;
  });
  // Those that were meant for a server that is down all go elsewhere.
  for (size_t room = lost_by == Instant::max() ? SIZE_MAX : window.size - window.sent.size();
       room > 0 && !window.queued.empty(); window.queued.pop_front()) {
    if (Wake(window.queued.front())) --room;
  }
}

Call ReadRelay::Resolve(const RelayedRead& read, Args& args, std::string& error) {
  Reply reply(error, read.is_resp3 ? Protocol::kResp3 : Protocol::kResp2);
  Call call{.route = services_.commands.ResolveRelayed(args, read.slot, reply),
            .protocol = reply.protocol(),
            .backups_may_read = true,
            .small_only = read.small_only,
            .keeps_order = false};
  if (!call.route.slot && error.empty()) reply.Error("ERR only a read of keys can be relayed");
  call.route.cost_max_ms = std::min<int64_t>(read.cost_max_ms, kRequestWorkMax / 1ms);
  call.route.clock_doubted_at = services_.standstills.Check(services_.clock.Now());
  return call;
}

bool ReadRelay::AnswerTogether(NodeId from, const RelayedRead& read) {
  RunQueue& run_queue = services_.run_queue;
  if (!run_queue.MayBeginSlice()) return false;
  std::vector<std::string> replies;
  for (size_t bytes = 0; replies.size() <= read.further.size() && bytes < kSmallReadBytesMax &&
                         !run_queue.SliceIsSpent();
       bytes += replies.back().size()) {
    Args args = replies.empty() ? read.args : read.further[replies.size() - 1].args;
    std::string out;
    const Call call = Resolve(read, args, out);
    if (call.route.slot != read.slot || !call.ReadsKeys()) break;
    const auto outcome = services_.reader.TryRead(services_.self.shard, call, args, out);
    run_queue.Charge(services_.reader.work());
    services_.commands.counts().NoteWork(call.route.counted_as, services_.reader.work());
    if (outcome != SharedReader::Outcome::kAnswered || IsRefusedAsLarge(out)) break;
    replies.push_back(std::move(out));
  }
  if (replies.empty()) return false;
  RelayedReply reply{read.id, replies.front()};
  for (size_t i = 1; i < replies.size(); ++i) {
    reply.further.push_back({read.further[i - 1].id, replies[i]});
  }
  outbox_.Send(from, std::move(reply));
  return true;
}

void ReadRelay::OnRead(NodeId from, const RelayedRead& read) {
  if (!read.further.empty() && AnswerTogether(from, read)) return;
  const Instant now = services_.clock.Now();
  Args args = read.args;
  std::string error;
  const Call call = Resolve(read, args, error);
  if (!call.route.slot) return outbox_.Send(from, RelayedReply{read.id, error});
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
  const bool is_large = request->call.small_only && IsRefusedAsLarge(request->reply);
  outbox_.Send(asker.node, RelayedReply{asker.id, request->reply, is_large});
}

}  // namespace gimbal
