#include "bench/floor_server.h"

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <thread>

#include "bench/run/threads.h"
#include "bench/workload/keys.h"
#include "bench/workload/values.h"
#include "command/reply.h"
#include "command/request_parser.h"
#include "io/net/acceptor.h"
#include "io/net/stream.h"

namespace gimbal::bench {
namespace {

std::string ClusterSlotsOf(const FloorServer& server) {
  std::string encoded;
  Reply reply(encoded, Protocol::kResp2);
  const auto hosts = server.hosts.empty() ? std::vector{server.first.host} : server.hosts;
  const size_t nodes = hosts.size() * server.threads;
  reply.Array(nodes);
  for (size_t i = 0; i < nodes; ++i) {
    reply.Array(3);
    reply.Integer(static_cast<int64_t>(i * kSlotCount / nodes));
    reply.Integer(static_cast<int64_t>((i + 1) * kSlotCount / nodes - 1));
    reply.Array(2);
    reply.Bulk(hosts[i / server.threads]);
    reply.Integer(static_cast<int64_t>(server.first.port + i % server.threads));
  }
  return encoded;
}

class FloorNode {
 public:
  FloorNode(const FloorServer& server, Socket listener)
      : value_sizes_(server.value_sizes),
        cluster_slots_(ClusterSlotsOf(server)),
        acceptor_(loop_, std::move(listener), [this](Socket socket) {
          const int descriptor = socket.fd();
          connections_[descriptor] = std::make_unique<Connection>(*this, std::move(socket));
        }) {}

  [[noreturn]] void Run() {
    while (true) loop_.Poll(loop_.Now() + 1s);
  }

 private:
  class Connection final : Watcher {
   public:
    Connection(FloorNode& node, Socket socket)
        : node_(node), stream_(node.loop_, std::move(socket), nullptr, *this) {}

   private:
    void OnReady(Readiness /*ready*/) override {
      const bool open = stream_.Read([this](std::string_view input) { return Consume(input); });
      if (!open || malformed_ || !stream_.Flush()) node_.connections_.erase(stream_.socket().fd());
    }

    size_t Consume(std::string_view input) {
      std::string_view rest = input;
      RequestParser::Status status;
      while ((status = parser_.Parse(rest)) == RequestParser::Status::kRequest) {
        if (!parser_.args().empty()) node_.Answer(parser_.args(), stream_.Output());
      }
      malformed_ = status == RequestParser::Status::kError;
      return input.size() - rest.size();
    }

    FloorNode& node_;
    Stream stream_;
    RequestParser parser_;
    bool malformed_ = false;
  };

  void Answer(Args args, std::string& out) {
    Reply reply(out, Protocol::kResp2);
    if (args[0] == "CLUSTER") return reply.Raw(cluster_slots_);
    if (args[0] != "GET" || args.size() != 2) return reply.Simple("OK");
    const std::optional<uint64_t> id = Key::IdUnlessAbsent(args[1]);
    if (!id) return reply.Nil();
    MakeValue({.key_id = *id}, value_sizes_.Draw(random_), value_);
    reply.Bulk(value_);
  }

  const ValueSizes value_sizes_;
  const std::string cluster_slots_;
  Random random_{0};
  std::string value_;
  EventLoop loop_;
  absl::flat_hash_map<int, std::unique_ptr<Connection>> connections_;
  Acceptor acceptor_;
};

}  // namespace

absl::Status FloorServer::Serve() const {
  std::vector<Socket> listeners;
  for (size_t i = 0; i < threads; ++i) {
    if (absl::Status prepared = PrepareThread(cpus, i); !prepared.ok()) return prepared;
    auto listener = Socket::Listen({first.host, static_cast<uint16_t>(first.port + i)});
    if (!listener.ok()) return listener.status();
    listeners.push_back(*std::move(listener));
  }
  std::vector<std::jthread> nodes;
  for (size_t i = 0; i < threads; ++i) {
    nodes.emplace_back([&, i] {
      if (PrepareThread(cpus, i).ok()) FloorNode(*this, std::move(listeners[i])).Run();
    });
  }
  return absl::OkStatus();
}

}  // namespace gimbal::bench
