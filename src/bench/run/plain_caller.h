#pragma once

#include <deque>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "bench/run/caller.h"
#include "bench/run/plan.h"
#include "client/resp_reader.h"

namespace gimbal::bench {

// A Redis client that knows nothing of clusters. It has one connection, to a gateway, and an
// auction is one MGET. When that connection breaks or falls silent, it turns to the next gateway
// and sends again what has no answer, as stock libraries do. It repeats nothing after an error.
class PlainCaller final : public Caller,
                          private client::Stream::Listener,
                          private client::Environment::Flushable {
 public:
  // It begins at the gateway with the index `first`, counting round.
  PlainCaller(client::Environment& environment, client::Options options, PlainClients plain,
              size_t first);

  void StartAuction(size_t keys) override { auction_keys_left_ = auction_keys_ = keys; }
  bool Submit(const client::Operation& operation, client::Client::Callback done) override;

  std::optional<std::string> WhyUnready() const override;
  const client::Counters& counters() const override { return counters_; }

 private:
  enum class Kind : uint8_t { kRead, kWrite, kAuction };

  struct Command {
    Kind kind;
    Instant deadline;
    std::string encoded;
    // One for each key.
    std::vector<client::Client::Callback> done;
    // An earlier connection has carried it, and that copy may be applied too.
    bool may_repeat = false;
  };

  bool OnBytes(std::string_view bytes, Duration age) override;
  void OnEnded() override { TurnAway("its connection has ended"); }
  void Flush() override;

  bool AddToAuction(std::string_view key, client::Client::Callback done);
  void Enqueue(Command command);
  void Queue(std::string_view bytes);
  void Connect();
  void TurnAway(std::string_view why);
  void FailOverdueCommands();
  // These return false if the reply does not fit what was asked.
  bool OnReply(const RespValue& reply);
  static bool Answer(const Command& command, const RespValue& reply);

  client::Environment& environment_;
  const client::Options options_;
  const PlainClients plain_;
  const std::unique_ptr<client::Stream> stream_;
  client::Environment::Alarm silence_;
  client::Environment::Alarm redial_;

  size_t gateway_;
  bool is_connected_ = false;
  bool has_been_greeted_ = false;
  size_t failures_in_a_row_ = 0;
  std::string trouble_ = "no answer";
  // The error with which this connection's greeting was answered.
  std::string refusal_;
  // Their replies come before those of `commands_`.
  size_t greetings_awaited_ = 0;

  // Oldest first. They have at most `options_.requests_max` keys, and those of one auction more.
  std::deque<Command> commands_;
  size_t unfinished_ = 0;
  Command auction_;
  size_t auction_keys_ = 0;
  size_t auction_keys_left_ = 0;

  std::string output_;
  std::string input_;
  RespScanner scanner_;
  RespValue reply_;
  client::Counters counters_;
};

}  // namespace gimbal::bench
