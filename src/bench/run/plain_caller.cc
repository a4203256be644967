#include "bench/run/plain_caller.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <utility>

#include "base/check.h"
#include "client/resp_writer.h"

namespace gimbal::bench {
namespace {

using Kind = GatewayConnection::Kind;

// Each client has an order of its own, so that those of a lost gateway spread over all the others.
std::vector<Endpoint> InOrderFrom(size_t first, std::vector<Endpoint> gateways) {
  std::swap(gateways.front(), gateways[first % gateways.size()]);
  std::shuffle(gateways.begin() + 1, gateways.end(), std::mt19937_64(first));
  return gateways;
}

std::vector<std::string> GreetingForReads(const PlainClients& plain) {
  if (plain.read_deadline == 0ns) return {"PING"};
  return {"GIMBAL", "OPTIONS", "read-deadline-ms",
          fmt::format("{:g}", 1e3 * Seconds(plain.read_deadline))};
}

}  // namespace

PlainCaller::PlainCaller(client::Environment& environment, client::Options options,
                         const PlainClients& plain, size_t first)
    : options_(std::move(options)),
      reads_(environment, options_,
             {InOrderFrom(first, plain.gateways), plain.patience, GreetingForReads(plain),
              plain.leave_after},
             counters_),
      writes_(environment, options_,
              {InOrderFrom(first, plain.gateways),
               std::max(plain.patience, plain.write_patience),
               {"PING"},
               plain.leave_after},
              counters_) {}

std::optional<std::string> PlainCaller::WhyUnready() const {
  for (const GatewayConnection* each : {&reads_, &writes_}) {
    if (!each->has_been_greeted()) return "could not reach a gateway: " + each->trouble();
  }
  return std::nullopt;
}

bool PlainCaller::Submit(const client::Operation& operation, client::Client::Callback done) {
  if (auction_keys_left_ > 0) {
    CHECK(operation.verb == client::Verb::kGet);
    return AddToAuction(operation.key, std::move(done));
  }
  const bool reads = operation.verb == client::Verb::kGet || operation.verb == client::Verb::kRead;
  GatewayConnection& connection = reads ? reads_ : writes_;
  if (!HasRoom(connection)) return false;
  GatewayConnection::Command command{.kind = reads ? Kind::kRead : Kind::kWrite};
  client::EncodeOperation(operation, std::nullopt, command.encoded);
  command.done.push_back(std::move(done));
  connection.Send(std::move(command));
  return true;
}

// An auction is taken or turned away whole.
bool PlainCaller::AddToAuction(std::string_view key, client::Client::Callback done) {
  if (auction_keys_left_-- == auction_keys_ && HasRoom(reads_)) {
    auction_ = {.kind = Kind::kAuction};
    auction_.done.reserve(auction_keys_);
    auction_.encoded.reserve((1 + auction_keys_) * (key.size() + sizeof "$99\r\n\r\n"));
    AppendCommandHeader(1 + auction_keys_, auction_.encoded);
    AppendArgument("MGET", auction_.encoded);
  }
  if (auction_.encoded.empty()) return false;
  AppendArgument(key, auction_.encoded);
  auction_.done.push_back(std::move(done));
  if (auction_keys_left_ == 0) reads_.Send(std::exchange(auction_, {}));
  return true;
}

}  // namespace gimbal::bench
