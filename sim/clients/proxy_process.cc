#include "sim/clients/proxy_process.h"

#include <deque>
#include <utility>

#include "base/check.h"
#include "client/resp_reader.h"
#include "client/resp_writer.h"
#include "gateway/session.h"
#include "sim/clients/library.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

constexpr size_t kRequestsOfAProxyMax = 100'000;

// Both ends of one of the application's connections.
class ProxyConnection final : gateway::Session::Link {
 public:
  ProxyConnection(gateway::SessionServices& services, ClientProcess& process)
      : process_(process), session_(services, *this) {
    if (number_ % 3 != 0) return;
    session_.Receive("GIMBAL OPTIONS ordered yes split-multi yes\r\n");
    CHECK(std::exchange(output_, {}) == "+OK\r\n");
  }

  void Send(check::Request request, ProxyProcess::Done done) {
    request.op.connection = number_;
    request.op.position = position_++;
    for (const check::Command& command : request.commands) AppendWords(command, input_);
    calls_.push_back({request.commands.size(), {}, request, std::move(done)});
    Wake();
  }

  // The proxy promises an answer in time only from when it reads a request.
  bool IsReadAtOnce() const { return input_.empty() && session_.Ready(); }

  void FinishTurn() {
    if (CanGoOn()) input_.erase(0, session_.Receive(input_));
    while (const size_t size = MeasureResp(output_).size) {
      Call& call = calls_.front();
      call.replies.append(output_, 0, size);
      output_.erase(0, size);
      if (--call.awaited > 0) continue;
      if (call.replies.starts_with('-') && process_.world().trace.Shows(Verbosity::kMessages)) {
        process_.world().trace.Note("{} answered {}", process_.name(), Describe(call.replies));
      }
      call.done(call.request, call.replies);
      calls_.pop_front();
    }
    session_.NoteFlushed();
    if (CanGoOn()) Wake();
  }

 private:
  struct Call {
    size_t awaited;
    std::string replies;
    check::Request request;
    ProxyProcess::Done done;
  };

  bool CanGoOn() const { return session_.CanResume() || (!input_.empty() && session_.Ready()); }

  std::string& Output() override { return output_; }
  size_t Unsent() const override { return output_.size(); }
  void Wake() override { process_.Wake(); }
  std::string PeerAddress() override { return {}; }
  void Disconnect() override {}

  ClientProcess& process_;
  const uint32_t number_ = ++process_.world().connections_opened;
  uint32_t position_ = 0;
  std::string input_;
  std::string output_;
  std::deque<Call> calls_;
  gateway::Session session_;
};

class RunningProxy final : public ProxyProcess, NodeView {
 public:
  RunningProxy(World& world, Cluster& cluster, Host host)
      : library_(world, cluster, host,
                 {.timeout = gateway::Timeouts().request,
                  .requests_max = kRequestsOfAProxyMax,
                  .large_apart = true,
                  .zone = world.random.Chance(0.5) ? cluster.server(0).info().zone : "",
                  .carries_many = true}),
        commands_(*this),
        services_{library_.process, commands_, lanes_, {}, kRequestsOfAProxyMax} {
    library_.process.RunTurns([this] {
      library_.client.Poll();
      lanes_.NoteTimeMissed();
      for (ProxyConnection& connection : connections_) connection.FinishTurn();
      services_.pauses.NoteRunning(services_.FullTime(MonotonicNow()));
      library_.client.Poll();
    });
  }

  void Send(check::Request request, ProxyProcess::Done done) override {
    const auto open = std::ranges::find_if(connections_, &ProxyConnection::IsReadAtOnce);
    ProxyConnection& connection =
        open != connections_.end() ? *open : connections_.emplace_back(services_, library_.process);
    connection.Send(std::move(request), std::move(done));
  }

 private:
  NodeId Self() const override { return {}; }
  const ServerInfo& Server() const override { return self_; }
  const ClusterMap& Map() const override { return map_; }
  NodeFacts Facts() const override { return {}; }
  const Clock& clock() const override { return library_.process; }
  Instant MonotonicNow() const override { return library_.process.Now(); }
  std::optional<DigestPart> DigestOf(Slot /*slot*/, uint32_t /*hash_from*/) const override {
    return std::nullopt;
  }

  const ServerInfo self_{};
  const ClusterMap map_{};
  Library library_;
  Commands commands_;
  gateway::Lanes lanes_{[this](const gateway::Lane::Key& /*key*/) {
    return std::make_shared<gateway::Lane>(library_.client);
  }};
  gateway::SessionServices services_;
  std::deque<ProxyConnection> connections_;
};

}  // namespace

std::unique_ptr<ProxyProcess> ProxyProcess::Start(World& world, Cluster& cluster, Host host) {
  return std::make_unique<RunningProxy>(world, cluster, host);
}

}  // namespace gimbal::sim
