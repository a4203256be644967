#include "sim/cases/queueing_servers.h"

#include "base/check.h"
#include "command/node/gimbal_map.h"

namespace gimbal::sim {
namespace {

constexpr Duration kOneWay = 100us;
constexpr int kRequestsThatCostAMessage = 50;
constexpr int64_t kTagOfStandIns = 7;

NodeId StandIn(size_t server) { return {ServerId{server + 1}, 0}; }

}  // namespace

struct QueueingServers::Socket {
  ClientProcess& client;
  // Null once the client has closed it.
  client::Stream::Listener* listener;
  size_t server;
  bool crosses_zones;
  std::string input;
  // Of the next request, once it is multiplexed.
  std::optional<int64_t> number;
};

class QueueingServers::Stream final : public client::Stream {
 public:
  Stream(QueueingServers& servers, ClientProcess& client, Listener& listener, size_t zone)
      : servers_(servers), client_(client), listener_(listener), zone_(zone) {}

  void Open(Target target) override {
    const size_t server = std::stoul(target.host);
    socket_ = std::make_shared<Socket>(
        Socket{client_, &listener_, server, server % kZones != zone_ % kZones});
  }

  bool Send(std::string& bytes) override {
    if (bytes.empty()) return true;
    servers_.world_.scheduler.After(kOneWay,
                                    [this, socket = socket_, sent = std::exchange(bytes, {})] {
                                      servers_.OnInput(socket, sent);
                                    });
    return true;
  }

  void Close() override { socket_->listener = nullptr; }
  size_t unsent() const override { return 0; }
  bool has_sent() const override { return true; }

 private:
  QueueingServers& servers_;
  ClientProcess& client_;
  Listener& listener_;
  const size_t zone_;
  std::shared_ptr<Socket> socket_;
};

QueueingServers::QueueingServers(World& world, size_t servers, size_t tablets)
    : world_(world), servers_(servers) {
  MapUpdate first{.cluster = 1, .to = 1};
  for (size_t i = 0; i < servers; ++i) {
    first.servers.push_back(
        {.id = StandIn(i).server, .host = std::to_string(i), .zone = ZoneName(i), .port = 7000});
  }
  for (size_t i = 0; i < tablets; ++i) {
    const size_t apart = 1 + kZones * (i / servers % 4);
    first.tablets.push_back({.slots = {static_cast<Slot>(i * kSlotCount / tablets),
                                       static_cast<Slot>((i + 1) * kSlotCount / tablets - 1)},
                             .epoch = Epoch{1},
                             .members = {StandIn(i % servers), StandIn((i + apart) % servers),
                                         StandIn((i + 2 * apart) % servers)},
                             .started = true});
  }
  CHECK(map_.Apply(first));
}

ClientProcess::Dialer QueueingServers::DialerIn(size_t zone) {
  return [this, zone](ClientProcess& client, client::Stream::Listener& listener) {
    return std::make_unique<Stream>(*this, client, listener, zone);
  };
}

std::string QueueingServers::AnySeed() const {
  return fmt::format("{}:7000", world_.random.Below(servers_.size()));
}

void QueueingServers::Replace(size_t server) {
  MapUpdate update{.cluster = 1,
                   .from = map_.version(),
                   .to = map_.version() + 1,
                   .servers_removed = {StandIn(server).server}};
  for (Tablet tablet : map_.tablets()) {
    auto* const place = std::ranges::find(tablet.members, StandIn(server));
    if (place == tablet.members.end()) continue;
    tablet.members.erase(place);
    const size_t in_its_zone =
        server + kZones * (1 + world_.random.Below(servers_.size() / kZones - 1));
    tablet.members.push_back(StandIn(in_its_zone % servers_.size()));
    update.tablets.push_back(tablet);
  }
  CHECK(map_.Apply(update));
}

void QueueingServers::OnInput(const std::shared_ptr<Socket>& socket, std::string_view bytes) {
  Server& server = servers_[socket->server];
  if (socket->input.empty()) server.ready.push_back(socket);
  socket->input += bytes;
  if (!server.is_busy) ServeNext(server);
}

void QueueingServers::ServeNext(Server& server) {
  server.is_busy = !server.ready.empty();
  if (!server.is_busy || server.is_off) return;
  std::shared_ptr<Socket> socket = std::move(server.ready.front());
  server.ready.pop_front();
  const std::string input = std::exchange(socket->input, {});
  std::string out;
  Duration work = time_per_message;
  for (std::string_view rest = input; !rest.empty(); Answer(*socket, out)) {
    rest.remove_prefix(ReadResp(rest, command_).size);
    work += time_per_message / kRequestsThatCostAMessage;
  }
  ++counts.messages;
  counts.busy += work;
  world_.scheduler.After(work, [this, &server] { ServeNext(server); });
  world_.scheduler.After(work + kOneWay, [socket, out = std::move(out)]() mutable {
    socket->client.Post([socket, out = std::move(out)] {
      CHECK(socket->listener == nullptr || socket->listener->OnBytes(out, {}));
    });
  });
}

void QueueingServers::Answer(Socket& socket, std::string& out) {
  Reply reply(out, Protocol::kResp2);
  if (socket.number) reply.Integer((*socket.number)++);
  const std::vector<RespValue>& words = command_.elements;
  const std::string_view name = words[words[0].text == "GIMBAL" ? 1 : 0].text;
  if (name == "GET") {
    ++counts.reads;
    counts.reads_across_zones += socket.crosses_zones;
    return reply.Bulk("v");
  }
  if (name == "SETV" || name == "DEADLINE")
    return reply.Integer(world_.now().time_since_epoch() / 1ms);
  if (name == "CLOCK") {
    reply.Array(2);
    reply.Integer(world_.now().time_since_epoch() / 1ms);
    return reply.Integer(TrueWallTime(world_));
  }
  if (name == "MAP") {
    const size_t before = out.size();
    WriteGimbalMap(map_, kTagOfStandIns,
                   words.size() > 2 ? std::stoul(std::string(words[2].text)) : 0, reply);
    ++counts.maps;
    counts.map_bytes += out.size() - before;
    return;
  }
  if (name == "CLUSTER") return reply.Integer(kTagOfStandIns);
  counts.pings += name == "PING";
  if (name == "MULTIPLEX") socket.number = 0;
  reply.Ok();
}

}  // namespace gimbal::sim
