#pragma once

// Sends each request exactly once and says what became of it. A client library would resend and
// follow redirects, and so hide what the judge needs to see.

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <random>
#include <span>
#include <string>

#include "check/operation.h"
#include "check/workload/commands.h"
#include "client/login.h"
#include "crypto/tls.h"
#include "io/loop/event_loop.h"
#include "io/net/address.h"

namespace gimbal::check {

class Connections {
 public:
  enum class Fate : uint8_t { kReplied, kNoReply, kNotSent };
  // Where a request went, as Operation has it.
  struct Place {
    uint32_t connection = 0;
    uint32_t position = 0;
  };
  // Gets the replies to all of the commands. Never called from within Send(), and must not call it.
  using Callback = std::function<void(Fate, Place, std::string_view reply)>;

  Connections(EventLoop& loop, const client::Login& login, Duration patience);
  ~Connections();

  // Requests with the same `key` are often pipelined, so that the judge can check their order.
  void Send(const Endpoint& to, bool read_only, std::optional<KeyId> key,
            std::span<const Command> commands, Callback callback);
  // Ends the requests that are overdue or whose connections broke. Call it after each poll.
  void Sweep();

  // New connections go to another of the name's addresses.
  void TryNextAddress(const Endpoint& of) { ++addresses_passed_[of]; }

 private:
  class Connection;
  using Pool = std::list<Connection>;

  Connection* Choose(const Endpoint& to, bool read_only, std::optional<KeyId> key);

  EventLoop& loop_;
  const std::vector<std::string> auth_;
  const TlsContext tls_;
  std::map<Endpoint, size_t> addresses_passed_;
  const Duration patience_;
  std::minstd_rand random_;
  uint32_t opened_ = 0;
  std::map<std::pair<Endpoint, bool>, Pool> pools_;
  std::vector<Callback> unsent_;
};

}  // namespace gimbal::check
