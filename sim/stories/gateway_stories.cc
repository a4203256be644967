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
    std::vector<Command> commands;
    for (const std::string_view line : lines) commands.push_back(Story::Parse(line));
    SendWords(std::move(commands));
  }

  void SendWords(std::vector<Command> commands) {
    check::Request request;
    request.commands = std::move(commands);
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

void AWriteWaitsOnlyForItsOwnKeyOfARow(Story& s) {
  Pipeliner client(s);
  // Some connections begin with it on.
  client.SendWords({{"GIMBAL", "OPTIONS", "ordered", "no"}});
  client.Replies();
  const std::string other = KeyIn(Story::kSlot + 1, "k");
  const std::string unread = KeyIn(Story::kSlot + 2, "k");
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server)
    s.world.network.Slow(server, client.host(), 100ms);
  client.SendWords({{"MGET", other, KeyIn(Story::kSlot, "k")},
                    Story::Parse("SET k new"),
                    {"SET", unread, "new"}});
  s.RunFor(50ms);
  s.Saw("gateway.sent_a_row");
  s.See("EXISTS k", ":0");
  s.See(s.console.Send({"GET", unread}), "new");
  const std::string replies = client.Replies();
  Expect(replies == "*2\r\n$-1\r\n$-1\r\n+OK\r\n+OK\r\n", "the replies are {}", replies);
}

// Its keys are in every tablet, some twice, and behind a write.
void AnAuctionOutlastsACrash(Story& s) {
  constexpr size_t kKeys = 100;
  Pipeliner client(s);
  Command read{"MGET"};
  std::string expected = fmt::format("+OK\r\n*{}\r\n", kKeys);
  for (size_t i = 0; i < kKeys; ++i) {
    const size_t number = 10 + i / 2 % 30;
    read.push_back(KeyIn(number * kSlotCount / 41, "k"));
    s.See(s.console.Send({"SET", read.back(), std::to_string(number)}), "+OK");
    expected += fmt::format("$2\r\n{}\r\n", number == 13 ? 99 : number);
  }
  const NodeId lost = s.cluster.map().FindTablet(SlotOfKey(read[1]))->Owner();
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server)
    s.world.network.Slow(server, client.host(), 20ms);
  client.SendWords({{"SET", read[8], "99"}, read});
  s.RunFor(100us);
  s.Crash(lost);
  const std::string replies = client.Replies();
  Expect(replies == expected, "the replies are {}", replies);
  s.Saw("client.escalated_a_read");
  s.Saw("client.shared_a_read");
}

}  // namespace

std::vector<Script> GatewayStories() {
  return {{"a-run-keeps-its-order-through-a-crash", ARunKeepsItsOrderThroughACrash},
          {"a-write-waits-only-for-its-own-key-of-a-row", AWriteWaitsOnlyForItsOwnKeyOfARow},
          {"an-auction-outlasts-a-crash", AnAuctionOutlastsACrash},
          {"each-write-of-a-run-takes-a-version", EachWriteOfARunTakesAVersion},
          {"no-two-writes-of-a-run-show-one-version", NoTwoWritesOfARunShowOneVersion}};
}

}  // namespace gimbal::sim
