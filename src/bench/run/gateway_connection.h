#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/run/caller.h"
#include "client/environment.h"
#include "client/resp_reader.h"
#include "gimbal/client.h"
#include "io/net/address.h"

namespace gimbal::bench {

// One connection of a plain client. When it breaks or falls silent, it turns to the next gateway
// and sends again what has no answer and is still wanted. It repeats nothing after an error.
class GatewayConnection final : private client::Stream::Listener,
                                private client::Environment::Flushable {
 public:
  struct Settings {
    // In the order in which it tries them.
    std::vector<Endpoint> gateways;
    Duration patience;
    // Sent after the login, and before any command.
    std::vector<std::string> greeting;
    // See PlainClients.
    Duration leave_after{};
  };

  enum class Kind : uint8_t { kRead, kWrite, kAuction };

  struct Command {
    Kind kind;
    std::string encoded;
    // One for each key.
    std::vector<client::Client::Callback> done;
    Instant began;
    size_t first_gateway = 0;
    Journey::Detour detour = Journey::kNone;
    // An earlier connection has carried it, and that copy may be applied too.
    bool may_repeat = false;
  };

  // `options` and `counters` must outlive it.
  GatewayConnection(client::Environment& environment, const client::Options& options,
                    Settings settings, client::Counters& counters);

  void Send(Command command);
  // Only from a command's callback.
  Journey JourneyOfThisCommand() const;

  // In keys.
  size_t unfinished() const { return unfinished_; }
  bool has_been_greeted() const { return has_been_greeted_; }
  const std::string& trouble() const { return trouble_; }

 private:
  bool OnBytes(std::string_view bytes, Duration age) override;
  void OnEnded() override { TurnAway(Journey::kRetried, "its connection has ended"); }
  void Flush() override;

  void Queue(std::string_view bytes);
  void Connect();
  void TurnAway(Journey::Detour detour, std::string_view why);
  void FailOverdueCommands();
  // These return false if the connection is to end, as when the reply does not fit what was asked.
  bool OnReply(const RespValue& reply);
  bool Answer(const Command& command, const RespValue& reply);

  client::Environment& environment_;
  const client::Options& options_;
  const Settings settings_;
  client::Counters& counters_;
  const std::unique_ptr<client::Stream> stream_;
  client::Environment::Alarm silence_;
  client::Environment::Alarm redial_;

  size_t gateway_ = 0;
  bool is_connected_ = false;
  Instant connected_at_;
  // Set while it leaves a slow gateway: how many of `commands_` that has yet to answer. The others
  // are kept for the next.
  std::optional<size_t> awaited_before_leaving_;
  bool has_been_greeted_ = false;
  size_t failures_in_a_row_ = 0;
  std::string trouble_ = "no answer";
  // The error with which this connection's greeting was answered.
  std::string refusal_;
  // Their replies come before those of `commands_`.
  size_t greetings_awaited_ = 0;

  // Oldest first.
  std::deque<Command> commands_;
  size_t unfinished_ = 0;
  const Command* finishing_ = nullptr;

  std::string output_;
  std::string input_;
  RespScanner scanner_;
};

}  // namespace gimbal::bench
