// Any bytes from a server: as replies to requests, and as either kind of map.

#include "base/check.h"
#include "client/remote.h"
#include "client/resp_reader.h"
#include "client/slot_routes.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal;
  std::string_view input(reinterpret_cast<const char*>(data), size);
  client::Reactor reactor;  // Never polled, so nothing connects.
  client::Remotes remotes(reactor, {});
  client::SlotRoutes routes;
  for (RespValue reply, part; !input.empty();) {
    const RespRead read = ReadResp(input, reply);
    if (read.status != RespRead::Status::kComplete) break;
    CHECK(read.size > 0 && read.size <= input.size());
    CHECK(ReadResp(input.substr(0, read.size - 1), part).status == RespRead::Status::kIncomplete);
    remotes.Find(reply.text);
    if (routes.LoadGimbalMap(reply, remotes) || routes.LoadClusterSlots(reply, remotes)) {
      for (const Slot slot : {0, 1, 16383}) {
        for (const client::RouteMember& member : routes.Of(slot)) CHECK(member.remote != nullptr);
      }
    }
    input.remove_prefix(read.size);
  }
  return 0;
}
