#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sim/cluster/server_process.h"

namespace gimbal::sim {

// A client's TCP connection to a shard, both ends of it. Bytes arrive in order, in any pieces, and
// wait out a cut. Calls are pipelined.
class Connection : public Socket,
                   public ClientLink,
                   public std::enable_shared_from_this<Connection> {
 public:
  // One whole RESP reply; nothing if the connection broke, or the client gave up on it.
  using Done = absl::AnyInvocable<void(std::optional<std::string_view>)>;

  // Longer than a server may take, so that the judge sees a late answer as late.
  static constexpr Duration kPatience = 2200ms;

  // The server must be alive.
  static std::shared_ptr<Connection> Open(Host client, ShardLoop& loop,
                                          PortOffset port = kPrimaryPort);
  Connection(Host client, ShardLoop& loop, PortOffset port);

  bool broken() const { return broken_; }
  uint32_t number() const { return number_; }
  uint64_t calls() const { return calls_; }
  const Process& server() const { return loop_.process(); }
  void Call(std::span<const std::string> arguments, Done done);
  // From the client's end. Requests that are on their way may still run.
  void Break();

  // In place of Call(), for a client that reads the bytes itself. Nothing stands for the end.
  void Listen(Done on_bytes) { on_bytes_ = std::move(on_bytes); }
  void Write(std::string_view bytes) { Send(requests_, bytes); }

 private:
  // One direction.
  struct Stream {
    Host from;
    Host to;
    // Told that `arrived` has grown.
    void (Connection::*on_arrival)();
    std::string travelling;
    std::string arrived;
    uint64_t bytes_sent = 0;
  };

  void Send(Stream& stream, std::string_view bytes);
  void DeliverLater(Stream& stream, uint64_t through, Duration delay);

  // The server's end.
  void OnRequestBytes();
  void RunRequests();
  std::string& Output() override { return output_; }
  void Wake() override { loop_.WantFlush(); }
  void Reoffer() override { RunRequests(); }
  bool Flush() override;
  void OnServerCrash() override;
  void BreakSoon();

  // The client's end.
  void OnReplyBytes();

  World& world_;
  ShardLoop& loop_;
  const PortOffset port_;
  const uint32_t number_ = ++world_.connections_opened;
  Stream requests_;
  Stream replies_;
  std::unique_ptr<Session> session_;
  std::string output_;
  bool stalled_ = false;
  bool closed_at_server_ = false;
  std::deque<Done> waiting_;
  Done on_bytes_;
  uint64_t calls_ = 0;
  bool broken_ = false;
};

}  // namespace gimbal::sim
