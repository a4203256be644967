#include "sim/clients/library.h"

#include "sim/clients/client.h"

namespace gimbal::sim {
namespace {

// As a real client's kernel finds out.
constexpr Duration kDeadPathNoticedAfter = 1500ms;

class SimulatedStream final : public client::Stream {
 public:
  SimulatedStream(Cluster& cluster, ClientProcess& process, Listener& listener)
      : cluster_(cluster), process_(process), listener_(listener), path_check_(process, [this] {
          if (IsPathDead()) listener_.OnEnded();
        }) {}

  ~SimulatedStream() override { Close(); }

  void Open(Target target) override {
    to_ = *RedirectIn(fmt::format("-MOVED 0 {}:{}", target.host, target.port));
  }

  bool Send(std::string& bytes) override {
    if (connection_ == nullptr && !Connect()) return false;
    // A machine that has restarted resets the connections that it does not know.
    if (!connection_->server().alive() && cluster_.server(to_.server).alive()) return false;
    if (!bytes.empty()) connection_->Write(std::exchange(bytes, {}));
    if (IsPathDead()) path_check_.SetNoLaterThan(process_.Now() + kDeadPathNoticedAfter);
    return true;
  }

  void Close() override {
    path_check_.Cancel();
    is_open_.reset();
    if (connection_ != nullptr) std::exchange(connection_, nullptr)->Break();
  }

  size_t unsent() const override { return 0; }
  bool has_sent() const override { return connection_ != nullptr; }

 private:
  bool Connect() {
    connection_ = Client(cluster_, process_.host()).Connect(to_, /*read_only=*/false);
    if (connection_ == nullptr) return false;
    is_open_ = std::make_shared<bool>();
    connection_->Listen([this, open = std::weak_ptr(is_open_)](auto input) {
      if (open.expired()) return;
      process_.Post([this, open, bytes = std::optional<std::string>(input)] {
        if (!open.expired() && (!bytes || !listener_.OnBytes(*bytes, {}))) listener_.OnEnded();
      });
    });
    return true;
  }

  bool IsPathDead() const {
    const Process& server = connection_->server();
    return !server.alive() || !process_.world().network.Passes(process_.host(), server.host());
  }

  Cluster& cluster_;
  ClientProcess& process_;
  Listener& listener_;
  Address to_;
  std::shared_ptr<Connection> connection_;
  // Input that is still on its way from an earlier connection finds that one's expired.
  std::shared_ptr<bool> is_open_;
  client::Environment::Alarm path_check_;
};

client::Options WithSeeds(client::Options options, Cluster& cluster) {
  options.seeds = SeedsOf(cluster);
  return options;
}

}  // namespace

ClientProcess::Dialer DialerOf(Cluster& cluster) {
  return [&cluster](ClientProcess& process, client::Stream::Listener& listener) {
    return std::make_unique<SimulatedStream>(cluster, process, listener);
  };
}

std::vector<std::string> SeedsOf(Cluster& cluster) {
  std::vector<std::string> seeds;
  for (const ServerProcess& server : cluster.servers()) {
    seeds.push_back(fmt::format("{}:{}", server.info().host, server.info().port));
  }
  return seeds;
}

Library::Library(World& world, Cluster& cluster, Host host, client::Options options)
    : process(world, host, DialerOf(cluster)),
      client(WithSeeds(std::move(options), cluster), static_cast<client::Environment&>(process)) {
  process.RunTurns([this] { client.Poll(); });
}

}  // namespace gimbal::sim
