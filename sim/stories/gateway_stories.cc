// What a gateway does with one connection's requests on one slot.

#include "sim/clients/proxy_process.h"
#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

// One connection to a gateway that has the map.
class Pipeliner {
 public:
  explicit Pipeliner(Story& s)
      : s_(s),
        host_(s.world.network.AddHost()),
        gateway_(ProxyProcess::Start(s.world, s.cluster, host_)) {
    s.traffic.Hush();
    s.RunFor(100ms);
  }

  Host host() const { return host_; }

  void Send(const std::vector<std::string_view>& lines) {
    check::Request request;
    for (const std::string_view line : lines) request.commands.push_back(Story::Parse(line));
    gateway_->Send(request,
                   [this](const check::Request&, std::string_view all) { replies_ = all; });
  }

  std::string Replies() {
    Expect(s_.RunUntil([&] { return !replies_.empty(); }, kRecoveryBound), "no reply has come");
    return std::exchange(replies_, {});
  }

 private:
  Story& s_;
  const Host host_;
  const std::unique_ptr<ProxyProcess> gateway_;
  std::string replies_;
};

void ARunKeepsItsOrderThroughACrash(Story& s) {
  Pipeliner client(s);
  const NodeId owner = s.tablet().Owner();
  s.world.network.Cut(NumberOf(owner), client.host());
  client.Send({"GET k", "INCR k", "HSET k f v", "GET k", "SET other 7", "INCR k"});
  s.RunFor(10ms);
  s.See("GET k", "2");
  s.Crash(owner);
  const std::string replies = client.Replies();
  Expect(replies.starts_with("$-1\r\n:1\r\n-WRONGTYPE") &&
             replies.ends_with("$1\r\n1\r\n+OK\r\n:2\r\n"),
         "the replies are {}", replies);
  s.Saw("gateway.sent_a_run");
  s.See("GET k", "2");
}

void NoTwoWritesOfARunShowOneVersion(Story& s) {
  Pipeliner client(s);
  client.Send({"SETV k a", "SETV k b"});
  const std::string replies = client.Replies();
  const size_t second = replies.rfind(':');
  Expect(replies.starts_with(':') && replies.substr(0, second) < replies.substr(second),
         "the versions are {}", replies);
}

void EachWriteOfARunTakesAVersion(Story& s) {
  Pipeliner client(s);
  const auto version_after = [&](const std::vector<std::string_view>& lines) {
    client.Send(lines);
    const std::string replies = client.Replies();
    return std::stoull(replies.substr(replies.rfind(':') + 1));
  };
  const uint64_t before = version_after({"SETV k 0"});
  Expect(version_after({"INCR k", "INCR k", "INCR k", "GETV k"}) >= before + 3,
         "three writes have raised the version by less");
}

}  // namespace

std::vector<Script> GatewayStories() {
  return {{"a-run-keeps-its-order-through-a-crash", ARunKeepsItsOrderThroughACrash},
          {"each-write-of-a-run-takes-a-version", EachWriteOfARunTakesAVersion},
          {"no-two-writes-of-a-run-show-one-version", NoTwoWritesOfARunShowOneVersion}};
}

}  // namespace gimbal::sim
