#include "shard/multiplexer.h"

#include <fmt/format.h>

#include <utility>

#include "shard/session.h"
#include "shard/session_pool.h"

namespace gimbal {
namespace {

// A request that waits has a session to itself.
constexpr size_t kForwardedBytes = sizeof(ForwardedRequest) + sizeof(Session) + sizeof(Request);

// Such a reply's buffer becomes the connection's. A copy would take the memory twice, and the heap
// would keep the half that no account had shown.
constexpr size_t kLongReplyBytes = size_t{64} * 1024;

// Other commands without keys either change the connection, or speak of one shard.
bool IsAllowed(const Route& route) {
  return route.slot || NameOf(*route.command) == "ping" || NameOf(*route.command) == "gimbal|map";
}

void AppendNumber(uint64_t number, std::string& out) {
  Reply(out, Protocol::kResp2).Integer(static_cast<int64_t>(number));
}

}  // namespace

Multiplexer::Multiplexer(SessionServices& services, Owner& owner, RequestDeadlines& deadlines)
    : services_(services),
      owner_(owner),
      deadlines_(deadlines),
      address_(std::make_shared<ReturnAddress>(services.self.shard, *this)) {}

Multiplexer::~Multiplexer() {
  address_->closed = true;
  services_.forwarded_unanswered -= unanswered_;
  if (!IsIdle()) services_.pool.AnnounceClosing();
}

bool Multiplexer::IsFull() const {
  const bool is_crowded = services_.forwarded_unanswered >= kUnansweredOfShardMax;
  return costly_ || unanswered_ >= (is_crowded ? kUnansweredAssured : kUnansweredMax) ||
         bytes_ >= kUnansweredBytesMax;
}

void Multiplexer::Dispatch(Args args, ClientState& client) {
  const uint64_t number = next_number_++;
  std::string& out = owner_.Output();
  const size_t begin = out.size();
  AppendNumber(number, out);
  Reply reply(out, client.protocol);
  const Call call{services_.commands.Resolve(args, client, reply), client.protocol,
                  client.read_only, client.skips_filling, client.keeps_large_apart};
  if (call.route.command == nullptr) {
    // Resolve() has written the error.
  } else if (!IsAllowed(call.route)) {
    reply.Error(fmt::format("ERR '{}' is not allowed on a multiplexed connection",
                            NameOf(*call.route.command)));
  } else if (deadlines_.HavePassed(services_.clock)) {
    ReplyTryAgain(reply, "earlier requests on this connection have timed out");
  } else if (const uint16_t shard = ShardFor(call.route);
             !TryRead(shard, number, call, args, out)) {
    out.resize(begin);
    Forward(shard, number, call, args);
    return services_.run_queue.Charge({});
  }
  services_.run_queue.Charge({});
  ++services_.requests;
  ++services_.meters.answered_this_turn;
}

// This shard's map is only a hint. The shard that gets the request decides by its own state whether
// to answer it, to hold it or to redirect it.
uint16_t Multiplexer::ShardFor(const Route& route) const {
  if (const Tablet* tablet = route.slot ? services_.map.FindTablet(*route.slot) : nullptr) {
    for (const NodeId member : tablet->members) {
      if (member.server == services_.self.server && member.shard < services_.group.size()) {
        return member.shard;
      }
    }
  }
  return services_.self.shard;
}

bool Multiplexer::TryRead(uint16_t shard, uint64_t number, const Call& call, Args args,
                          std::string& out) {
  if (!call.route.slot || call.route.writes) return false;
  Duration work{};
  const ShardGroup::Visit visit = services_.group.TryRead(
      shard, {services_.self.shard, call, args, {.time = Scheduler::kTurnBudget}, spins_}, out,
      work);
  services_.run_queue.Charge(work);
  spins_ &= visit != ShardGroup::Visit::kBusy;
  if (visit == ShardGroup::Visit::kCostly) costly_ = number;
  return visit == ShardGroup::Visit::kAnswered;
}

void Multiplexer::Forward(uint16_t shard, uint64_t number, const Call& call, Args args) {
  const Instant now = services_.clock.Now();
  auto request = std::make_unique<ForwardedRequest>();
  request->from = address_;
  request->number = number;
  request->call = call;
  request->args.Assign(args);
  request->arrived = services_.meters.input_arrived.value_or(now);
  request->deadline = deadlines_.ForNewRequest(now, services_.executor.CutOffFor(now));
  request->is_alone = IsIdle();
  request->bytes = kForwardedBytes + request->args.MemoryBytes();
  ++unanswered_;
  ++services_.forwarded_unanswered;
  bytes_ += request->bytes;
  address_->bytes_unsent.store(owner_.Output().size(), std::memory_order_relaxed);
  services_.pool.Send(shard, std::move(request));
}

void Multiplexer::OnAnswered(ForwardedRequest& request) {
  --unanswered_;
  --services_.forwarded_unanswered;
  if (costly_ == request.number) costly_.reset();
  bytes_ -= request.bytes;
  if (request.reply.starts_with('-') && services_.clock.Now() >= request.deadline) {
    deadlines_.NoteTimeOut();
  }
  std::string& out = owner_.Output();
  AppendNumber(request.number, out);
  address_->bytes_on_the_way.fetch_sub(request.reply.size(), std::memory_order_relaxed);
  if (request.reply.size() >= kLongReplyBytes && request.reply.capacity() > out.capacity()) {
    out.swap(request.reply.insert(0, out));
  } else {
    out += request.reply;
  }
  address_->bytes_unsent.store(out.size(), std::memory_order_relaxed);
  owner_.OnLateReply();
}

}  // namespace gimbal
