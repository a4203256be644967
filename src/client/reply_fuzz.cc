// Any bytes from a server: as replies to requests, and as either kind of map.

#include "base/check.h"
#include "client/link/remote.h"
#include "client/net/reactor.h"
#include "client/request.h"
#include "client/resp_reader.h"
#include "client/routing/slot_routes.h"

namespace gimbal {
namespace {

struct NoOwner final : client::Request::Owner {
  void OnAlarm(client::Request&) override {}
  void OnReply(client::Request&, client::Remote&, const RespValue&, Duration) override {}
  void OnBroken(client::Request&, client::Remote&, bool) override {}
};

}  // namespace
}  // namespace gimbal

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal;
  std::string_view input(reinterpret_cast<const char*>(data), size);
  client::Reactor reactor;  // Never polled, so nothing connects.
  client::Remotes remotes(reactor, {.multiplexes = size % 2 == 0});
  client::SlotRoutes routes(remotes, "zone");
  NoOwner owner;
  client::Request request(reactor, owner);
  for (RespValue reply, part; !input.empty();) {
    const RespRead read = ReadResp(input, reply);
    if (read.status != RespRead::Status::kComplete) break;
    CHECK(read.size > 0 && read.size <= input.size());
    CHECK(ReadResp(input.substr(0, read.size - 1), part).status == RespRead::Status::kIncomplete);
    remotes.Find(ReadRedirect(reply.text));
    client::RetryHintIn(reply.text);
    using enum client::Verb;
    for (const client::Verb verb : {kGet, kGetVersioned, kSet, kDelete}) {
      request.verb = verb;
      request.Interpret(reply);
    }
    if (routes.LoadGimbalMap(reply) || routes.LoadClusterSlots(reply)) {
      for (const Slot slot : {0, 1, 16383}) {
        for (const client::RouteMember& member : routes.Of(slot)) CHECK(member.remote != nullptr);
      }
    }
    input.remove_prefix(read.size);
  }
  return 0;
}
