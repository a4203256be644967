#include "bench/run/gateway_connection.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "client/login.h"
#include "client/resp_writer.h"

namespace gimbal::bench {
namespace {

// After every gateway has failed in turn. It is about go-redis's first backoff.
constexpr Duration kRedialPause = 10ms;

client::Result PlainResultOf(const RespValue& reply) {
  using enum client::Outcome;
  if (reply.type == RespValue::Type::kNil) return {.outcome = kNotFound};
  if (reply.type != RespValue::Type::kError) return {.outcome = kOk, .value = reply.text};
  return {.outcome = reply.text.starts_with("UNCERTAIN") ? kUncertain : kRefused,
          .error = reply.text};
}

}  // namespace

GatewayConnection::GatewayConnection(client::Environment& environment,
                                     const client::Options& options, Settings settings,
                                     client::Counters& counters)
    : environment_(environment),
      options_(options),
      settings_(std::move(settings)),
      counters_(counters),
      stream_(environment.NewStream(*this)),
      silence_(environment, [this] { TurnAway(Journey::kLeft, "no answer"); }),
      redial_(environment, [this] { Connect(); }) {
  Connect();
}

void GatewayConnection::Send(Command command) {
  const Instant now = environment_.now();
  command.began = now;
  command.first_gateway = gateway_;
  unfinished_ += command.done.size();
  if (is_connected_ && !awaited_before_leaving_) {
    if (commands_.empty() && greetings_awaited_ == 0) silence_.Set(now + settings_.patience);
    Queue(command.encoded);
  }
  commands_.push_back(std::move(command));
}

Journey GatewayConnection::JourneyOfThisCommand() const {
  return {.server = settings_.gateways[finishing_->first_gateway].ToString(),
          .detour = finishing_->detour,
          .trouble = finishing_->detour == Journey::kNone ? "" : trouble_};
}

void GatewayConnection::Queue(std::string_view bytes) {
  if (output_.empty()) environment_.FlushSoon(*this);
  output_ += bytes;
}

void GatewayConnection::Flush() {
  if (!output_.empty() && !stream_->Send(output_)) OnEnded();
}

void GatewayConnection::Connect() {
  const Endpoint& gateway = settings_.gateways[gateway_];
  stream_->Open(
      {.host = gateway.host, .port = gateway.port, .tls_ca_file = options_.login.tls_ca_file});
  is_connected_ = true;
  connected_at_ = environment_.now();
  silence_.Set(environment_.now() + settings_.patience);

  std::vector<std::vector<std::string>> greetings;
  if (!options_.login.password.empty()) greetings.push_back(client::AuthCommand(options_.login));
  greetings.push_back(settings_.greeting);
  std::string encoded;
  for (const auto& words : greetings) AppendWords(words, encoded);
  greetings_awaited_ = greetings.size();
  Queue(encoded);
  for (const Command& command : commands_) Queue(command.encoded);
}

void GatewayConnection::TurnAway(Journey::Detour detour, std::string_view why) {
  const std::string refusal = refusal_.empty() ? stream_->error() : std::exchange(refusal_, {});
  trouble_ = fmt::format("{}: {}", settings_.gateways[gateway_].ToString(),
                         refusal.empty() ? why : refusal);
  const size_t sent = std::exchange(awaited_before_leaving_, {}).value_or(commands_.size());
  for (Command& command : commands_ | std::views::take(stream_->has_sent() ? sent : 0)) {
    command.may_repeat = command.kind == Kind::kWrite;
    counters_.retries += command.done.size();
  }
  for (Command& command : commands_) {
    if (command.detour == Journey::kNone) command.detour = detour;
  }
  stream_->Close();
  is_connected_ = false;
  silence_.Cancel();
  output_.clear();
  input_.clear();
  scanner_ = {};
  gateway_ = (gateway_ + 1) % settings_.gateways.size();
  const bool has_tried_all = ++failures_in_a_row_ % settings_.gateways.size() == 0;
  redial_.Set(environment_.now() + (has_tried_all ? kRedialPause : 0ns));
  FailOverdueCommands();
}

// A bidder does not ask again for an auction that is long over, which would only add to an
// overload.
void GatewayConnection::FailOverdueCommands() {
  for (Command& command : std::exchange(commands_, {})) {
    const Duration limit = command.kind == Kind::kAuction
                               ? std::min(settings_.patience, options_.timeout)
                               : options_.timeout;
    if (environment_.now() - command.began < limit) {
      commands_.push_back(std::move(command));
      continue;
    }
    unfinished_ -= command.done.size();
    finishing_ = &command;
    using enum client::Outcome;
    for (const auto& done : command.done) {
      done({.outcome = command.may_repeat ? kUncertain : kTimedOut, .error = trouble_});
    }
  }
}

bool GatewayConnection::OnBytes(std::string_view bytes, Duration /*age*/) {
  const bool continues = !input_.empty();
  std::string_view input = continues ? std::string_view(input_ += bytes) : bytes;
  if (!continues || scanner_.HasWhole(1, input)) {
    scanner_ = {};
    // Shared, so that its elements are in the cache however many connections a thread has.
    thread_local RespValue reply;
    while (!input.empty()) {
      const RespRead read = ReadResp(input, reply);
      if (read.status == RespRead::Status::kIncomplete) break;
      if (read.status == RespRead::Status::kMalformed || !OnReply(reply)) return false;
      input.remove_prefix(read.size);
    }
    continues ? void(input_.erase(0, input_.size() - input.size())) : void(input_ = input);
  }
  const bool awaits_more = greetings_awaited_ > 0 || !commands_.empty();
  awaits_more ? silence_.Set(environment_.now() + settings_.patience) : silence_.Cancel();
  return true;
}

bool GatewayConnection::OnReply(const RespValue& reply) {
  if (greetings_awaited_ > 0) {
    if (reply.type == RespValue::Type::kError) {
      refusal_ = reply.text;
      return false;
    }
    if (--greetings_awaited_ == 0) {
      has_been_greeted_ = true;
      failures_in_a_row_ = 0;
    }
    return true;
  }
  if (commands_.empty() || !Answer(commands_.front(), reply)) return false;
  // The time that it has waited for an earlier gateway is no fault of this one.
  const Duration took = environment_.now() - std::max(commands_.front().began, connected_at_);
  unfinished_ -= commands_.front().done.size();
  commands_.pop_front();
  if (awaited_before_leaving_) {
    --*awaited_before_leaving_;
  } else if (settings_.leave_after > 0ns && took > settings_.leave_after) {
    awaited_before_leaving_ = commands_.size();
  }
  return awaited_before_leaving_ != 0;
}

bool GatewayConnection::Answer(const Command& command, const RespValue& reply) {
  const bool has_elements = command.kind == Kind::kAuction && reply.type != RespValue::Type::kError;
  if (has_elements && reply.elements.size() != command.done.size()) return false;
  finishing_ = &command;
  for (size_t i = 0; i < command.done.size(); ++i) {
    client::Result result = PlainResultOf(has_elements ? reply.elements[i] : reply);
    result.may_repeat = command.may_repeat;
    command.done[i](result);
  }
  return true;
}

}  // namespace gimbal::bench
