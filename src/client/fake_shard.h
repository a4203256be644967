#pragma once

// For tests: a server on loopback that answers as it is told, on the test's own thread.

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "client/net/reactor.h"
#include "client/resp_reader.h"

namespace gimbal::client {

class FakeShard {
 public:
  // In `script`: close the connection instead of answering.
  static constexpr std::string_view kHangUp = "hang up";
  // In `script`: no reply. Unless the connection is multiplexed, that holds up all behind it.
  static constexpr std::string_view kHold = "$999999\r\n";

  // In `received`: the client has expected its clock to show more than it does.
  static constexpr std::string_view kClockIsBehind = "clock is behind";

  FakeShard() : FakeShard(INADDR_LOOPBACK, 0) {}
  FakeShard(in_addr_t host, uint16_t port)
      : listener_(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(host)}};
    socklen_t size = sizeof address;
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    CHECK(bind(listener_, generic, size) == 0 && listen(listener_, 64) == 0);
    CHECK(getsockname(listener_, generic, &size) == 0);
    port_ = ntohs(address.sin_port);
  }
  FakeShard(const FakeShard&) = delete;
  ~FakeShard() { Kill(); }

  uint16_t port() const { return port_; }
  std::string address() const { return fmt::format("127.0.0.1:{}", port_); }

  WallMs ClusterTime() const { return (Reactor::Now() + wall_ahead).time_since_epoch() / 1ms; }

  size_t connections() const {
    return std::ranges::count(connections_, false, &Connection::closed);
  }

  void DropConnections() {
    for (const Connection& connection : std::exchange(connections_, {})) close(connection.socket);
  }

  // Their packets are lost from now on, but new connections work.
  void SilenceConnections() {
    sock_filter drop_all{.code = BPF_RET | BPF_K};
    const sock_fprog filter{1, &drop_all};
    for (const Connection& connection : connections_) {
      CHECK(setsockopt(connection.socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) ==
            0);
    }
  }

  void Kill() {
    DropConnections();
    close(std::exchange(listener_, -1));
  }

  // Reads what has come and answers it, unless paused.
  void Serve(const std::string& map) {
    for (int socket; (socket = accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK)) >= 0;) {
      connections_.push_back({socket});
      ++accepted;
    }
    for (Connection& connection : connections_) {
      char buffer[4096];
      ssize_t read = 0;
      while ((read = recv(connection.socket, buffer, sizeof buffer, 0)) > 0) {
        connection.input.append(buffer, static_cast<size_t>(read));
      }
      connection.closed |= read == 0;
      for (RespValue words; const size_t size = ReadResp(connection.input, words).size;) {
        if (!connection.refused) Answer(connection, words, own_map.empty() ? map : own_map);
        connection.input.erase(0, size);
      }
      if (connection.output.ends_with(kHangUp)) {
        shutdown(connection.socket, SHUT_RDWR);
      } else if (!paused) {
        const std::string& output = connection.output;
        const ssize_t sent = send(connection.socket, output.data(), output.size(), MSG_NOSIGNAL);
        if (sent > 0) connection.output.erase(0, static_cast<size_t>(sent));
      }
    }
  }

  // Replies for the next data commands; after those, `usual`.
  std::deque<std::string> script;
  std::string usual;
  std::string scan_reply;
  std::string login_reply = "+OK\r\n";
  bool paused = false;
  bool knows_tracks = true;
  int cluster = 0;
  // If not empty, it says this to GIMBAL CLUSTER and goes on, as some other program would.
  std::string strangers_reply;
  std::string zone;
  // If not empty, it is given in place of the map that all the shards have.
  std::string own_map;
  size_t accepted = 0;
  // Its clock is this far ahead of the client's. Without one, it refuses to tell the time.
  std::optional<Duration> clock_ahead = 1000h;
  size_t clock_readings = 0;
  // Of the cluster's time, against the client's monotonic clock.
  Duration wall_ahead = 400'000h;
  // For each of `received`, the connection's deadline then, on the client's clock.
  std::vector<Instant> deadlines;
  // Data commands and ASKING, with spaces between the words.
  std::vector<std::string> received;

 private:
  struct Connection {
    int socket;
    std::string input;
    std::string output;
    bool closed = false;
    bool refused = false;
    // Of the next request, once it is multiplexed.
    std::optional<int> number;
    Instant deadline = Instant::max();
  };

  void Answer(Connection& connection, const RespValue& words, const std::string& map) {
    if (words.elements.back().text == "MULTIPLEX") {
      connection.output += "+OK\r\n";
      connection.number = 0;
      return;
    }
    if (words.elements.size() == 3 && words.elements[1].text == "CLUSTER") {
      if (!strangers_reply.empty()) {
        connection.output += strangers_reply;
        return;
      }
      connection.refused = words.elements[2].text != std::to_string(cluster);
      connection.output +=
          connection.refused ? "-WRONGCLUSTER\r\n" : fmt::format(":{}\r\n", cluster);
      return;
    }
    const std::string_view second = words.elements.size() > 1 ? words.elements[1].text : "";
    const bool is_of_clocks = second == "DEADLINE" || second == "CLOCK";
    const std::string reply = is_of_clocks ? ReadClock(connection, words) : ReplyTo(words, map);
    deadlines.resize(received.size(), connection.deadline);
    if (!connection.number) {
      connection.output += reply;
    } else if (const int number = (*connection.number)++; reply != kHold) {
      connection.output += fmt::format(":{}\r\n{}", number, reply);
    }
  }

  std::string ReadClock(Connection& connection, const RespValue& words) {
    if (!clock_ahead) return "-NOPERM\r\n";
    ++clock_readings;
    const Instant now = Reactor::Now();
    const Instant given(std::stoll(std::string(words.elements[2].text)) * 1ms - *clock_ahead);
    const int64_t ms = (now + *clock_ahead).time_since_epoch() / 1ms;
    if (words.elements[1].text == "DEADLINE") {
      connection.deadline = given;
      return fmt::format(":{}\r\n", ms);
    }
    if (given > now) received.emplace_back(kClockIsBehind);
    return fmt::format("*2\r\n:{}\r\n:{}\r\n", ms, ClusterTime());
  }

  std::string ReplyTo(const RespValue& words, const std::string& map) {
    const std::string_view name = words.elements[0].text;
    if (!scan_reply.empty() && name == "GIMBAL" && words.elements[1].text == "SCAN") {
      return scan_reply;
    }
    if (name == "GIMBAL" && words.elements[1].text == "FORMAT")
      return knows_tracks ? ":8\r\n" : "-ERR unknown subcommand\r\n";
    if (name == "CLUSTER" || name == "GIMBAL") return map;
    if (name == "AUTH") return login_reply;
    if (name == "READONLY" || name == "CLIENT" || name == "PING") return "+OK\r\n";
    std::string& command = received.emplace_back();
    for (const RespValue& word : words.elements) {
      command.append(command.empty() ? "" : " ").append(word.text);
    }
    if (name == "ASKING") return "+OK\r\n";
    if (script.empty()) return usual;
    const std::string reply = script.front();
    script.pop_front();
    return reply;
  }

  int listener_;
  uint16_t port_;
  std::vector<Connection> connections_;
};

}  // namespace gimbal::client
