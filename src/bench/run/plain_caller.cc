#include "bench/run/plain_caller.h"

#include <fmt/format.h>

#include <utility>

#include "base/check.h"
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

PlainCaller::PlainCaller(client::Environment& environment, client::Options options,
                         PlainClients plain, size_t first)
    : environment_(environment),
      options_(std::move(options)),
      plain_(std::move(plain)),
      stream_(environment.NewStream(*this)),
      silence_(environment, [this] { TurnAway("no answer"); }),
      redial_(environment, [this] { Connect(); }),
      gateway_(first % plain_.gateways.size()) {
  Connect();
}

std::optional<std::string> PlainCaller::WhyUnready() const {
  if (has_been_greeted_) return std::nullopt;
  return "could not reach a gateway: " + trouble_;
}

bool PlainCaller::Submit(const client::Operation& operation, client::Client::Callback done) {
  if (auction_keys_left_ > 0) {
    CHECK(operation.verb == client::Verb::kGet);
    return AddToAuction(operation.key, std::move(done));
  }
  if (unfinished_ >= options_.requests_max) return false;
  const bool reads = operation.verb == client::Verb::kGet || operation.verb == client::Verb::kRead;
  Command command{.kind = reads ? Kind::kRead : Kind::kWrite};
  client::EncodeOperation(operation, std::nullopt, command.encoded);
  command.done.push_back(std::move(done));
  Enqueue(std::move(command));
  return true;
}

// An auction is taken or turned away whole.
bool PlainCaller::AddToAuction(std::string_view key, client::Client::Callback done) {
  if (auction_keys_left_-- == auction_keys_ && unfinished_ < options_.requests_max) {
    auction_ = {.kind = Kind::kAuction};
    auction_.done.reserve(auction_keys_);
    AppendCommandHeader(1 + auction_keys_, auction_.encoded);
    AppendArgument("MGET", auction_.encoded);
  }
  if (auction_.encoded.empty()) return false;
  AppendArgument(key, auction_.encoded);
  auction_.done.push_back(std::move(done));
  if (auction_keys_left_ == 0) Enqueue(std::exchange(auction_, {}));
  return true;
}

void PlainCaller::Enqueue(Command command) {
  const Instant now = environment_.now();
  command.deadline = now + options_.timeout;
  unfinished_ += command.done.size();
  if (is_connected_) {
    if (commands_.empty() && greetings_awaited_ == 0) silence_.Set(now + plain_.patience);
    Queue(command.encoded);
  }
  commands_.push_back(std::move(command));
}

void PlainCaller::Queue(std::string_view bytes) {
  if (output_.empty()) environment_.FlushSoon(*this);
  output_ += bytes;
}

void PlainCaller::Flush() {
  if (!output_.empty() && !stream_->Send(output_)) OnEnded();
}

void PlainCaller::Connect() {
  const Endpoint& gateway = plain_.gateways[gateway_];
  stream_->Open(
      {.host = gateway.host, .port = gateway.port, .tls_ca_file = options_.login.tls_ca_file});
  is_connected_ = true;
  silence_.Set(environment_.now() + plain_.patience);

  std::vector<std::vector<std::string>> greetings;
  if (!options_.login.password.empty()) greetings.push_back(client::AuthCommand(options_.login));
  greetings.push_back({"PING"});
  std::string encoded;
  for (const auto& words : greetings) AppendWords(words, encoded);
  greetings_awaited_ = greetings.size();
  Queue(encoded);
  for (const Command& command : commands_) Queue(command.encoded);
}

void PlainCaller::TurnAway(std::string_view why) {
  const std::string refusal = refusal_.empty() ? stream_->error() : std::exchange(refusal_, {});
  trouble_ =
      fmt::format("{}: {}", plain_.gateways[gateway_].ToString(), refusal.empty() ? why : refusal);
  if (stream_->has_sent()) {
    for (Command& command : commands_) command.may_repeat = command.kind == Kind::kWrite;
    counters_.retries += unfinished_;
  }
  stream_->Close();
  is_connected_ = false;
  silence_.Cancel();
  output_.clear();
  input_.clear();
  scanner_ = {};
  gateway_ = (gateway_ + 1) % plain_.gateways.size();
  const bool has_tried_all = ++failures_in_a_row_ % plain_.gateways.size() == 0;
  redial_.Set(environment_.now() + (has_tried_all ? kRedialPause : 0ns));
  FailOverdueCommands();
}

void PlainCaller::FailOverdueCommands() {
  while (!commands_.empty() && commands_.front().deadline <= environment_.now()) {
    const Command command = std::move(commands_.front());
    commands_.pop_front();
    unfinished_ -= command.done.size();
    using enum client::Outcome;
    for (const auto& done : command.done) {
      done({.outcome = command.may_repeat ? kUncertain : kTimedOut, .error = trouble_});
    }
  }
}

bool PlainCaller::OnBytes(std::string_view bytes, Duration /*age*/) {
  const bool continues = !input_.empty();
  std::string_view input = continues ? std::string_view(input_ += bytes) : bytes;
  if (!continues || scanner_.HasWhole(1, input)) {
    scanner_ = {};
    while (!input.empty()) {
      const RespRead read = ReadResp(input, reply_);
      if (read.status == RespRead::Status::kIncomplete) break;
      if (read.status == RespRead::Status::kMalformed || !OnReply(reply_)) return false;
      input.remove_prefix(read.size);
    }
    continues ? void(input_.erase(0, input_.size() - input.size())) : void(input_ = input);
  }
  const bool awaits_more = greetings_awaited_ > 0 || !commands_.empty();
  awaits_more ? silence_.Set(environment_.now() + plain_.patience) : silence_.Cancel();
  return true;
}

bool PlainCaller::OnReply(const RespValue& reply) {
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
  unfinished_ -= commands_.front().done.size();
  commands_.pop_front();
  return true;
}

bool PlainCaller::Answer(const Command& command, const RespValue& reply) {
  const bool has_elements = command.kind == Kind::kAuction && reply.type != RespValue::Type::kError;
  if (has_elements && reply.elements.size() != command.done.size()) return false;
  for (size_t i = 0; i < command.done.size(); ++i) {
    client::Result result = PlainResultOf(has_elements ? reply.elements[i] : reply);
    result.may_repeat = command.may_repeat;
    command.done[i](result);
  }
  return true;
}

}  // namespace gimbal::bench
