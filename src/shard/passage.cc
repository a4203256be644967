#include "shard/passage.h"

#include <algorithm>
#include <utility>

#include "base/passed_request.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

std::string_view NameOfUser(const ClientState& client) {
  return client.user == nullptr ? std::string_view() : client.user->name;
}

}  // namespace

bool Passage::MayCarry(const Route& route, Args args) {
  if (route.watches || route.spans_slots || route.counted_as->sweeps) return false;
  constexpr size_t kFramingBytes = 16;
  size_t bytes = kFramingBytes;
  for (const std::string_view arg : args) bytes += arg.size() + kFramingBytes;
  return route.deadline == Instant::max() && bytes <= kRequestBytesMax;
}

// It has no rate limit, since the shard has charged each request.
ClientState Passage::StateFor(const ClientState& client, Protocol protocol) {
  ClientState state{.address = client.address,
                    .connected_at = client.connected_at,
                    .protocol = protocol,
                    .is_batch = client.is_batch,
                    .may_span_slots = true,
                    .is_passed_on = true,
                    .rights = client.rights,
                    .users_version = client.users_version};
  if (client.user != nullptr) state.user = std::make_unique<const User>(*client.user);
  return state;
}

void Passage::Open(std::unique_ptr<GatewayLink> link, const ClientState& state) {
  link_ = std::move(link);
  has_ended_ = link_ == nullptr;
  protocol_ = state.protocol;
  user_ = NameOfUser(state);
  is_batch_ = state.is_batch;
  last_used_ = clock_.Now();
}

bool Passage::Serves(const ClientState& client, Protocol protocol) const {
  return !has_ended_ && protocol == protocol_ && NameOfUser(client) == user_ &&
         client.is_batch == is_batch_;
}

void Passage::Send(std::unique_ptr<Request> request) {
  last_used_ = clock_.Now();
  const Route& route = request->call.route;
  const Duration waited = std::max(kHoldMax - (request->deadline - last_used_), Duration{});
  PassedRequest{waited, *route.slot, route.writes}.AppendTo(link_->Output());
  Reply encoder(link_->Output(), Protocol::kResp2);
  encoder.Array(request->args.args().size());
  for (const std::string_view arg : request->args.args()) encoder.Bulk(arg);
  sent_.push_back(std::move(request));
}

void Passage::OnReply(std::string_view reply) {
  // The gateway says why it ends a connection, whether or not that has a request.
  if (sent_.empty()) return;
  std::unique_ptr<Request> request = std::move(sent_.front());
  sent_.pop_front();
  request->reply = reply;
  request->state = Request::State::kAnswered;
  request->StopOthersIfRefused(clock_);
  Requester& requester = request->from->requester;
  requester.OnReturned(std::move(request));
}

// A read that is repeated could show the writes behind it, so it too gets what no library repeats.
void Passage::OnEnded() {
  has_ended_ = true;
  while (!sent_.empty()) {
    OnReply("-UNCERTAIN the request was passed on, and the gateway has dropped its reply\r\n");
  }
}

}  // namespace gimbal
