#include "check/record/library_link.h"

#include <fmt/format.h>

#include <cstdint>
#include <span>
#include <utility>

#include "base/check.h"

namespace gimbal::check {
namespace {

// Within the 2 s that the judge allows for an answer.
constexpr Duration kTimeout = 1800ms;

client::Options OptionsFor(const std::vector<Endpoint>& seeds, const client::Login& login) {
  // The rate of requests and their timeout bound how many are in flight.
  client::Options options{.login = login, .timeout = kTimeout, .requests_max = SIZE_MAX};
  for (const Endpoint& seed : seeds) options.seeds.push_back(seed.ToString());
  return options;
}

std::string Encode(const client::Reply& reply) {
  using enum client::Reply::Type;
  if (reply.type == kNil) return "$-1\r\n";
  if (reply.type == kStatus) return fmt::format("+{}\r\n", reply.text);
  if (reply.type == kError) return fmt::format("-{}\r\n", reply.text);
  if (reply.type == kInteger) return fmt::format(":{}\r\n", reply.integer);
  if (reply.type == kString) return fmt::format("${}\r\n{}\r\n", reply.text.size(), reply.text);
  std::string encoded = fmt::format("*{}\r\n", reply.elements.size());
  for (const client::Reply& element : reply.elements) encoded += Encode(element);
  return encoded;
}

std::string Encode(const client::Result& result) {
  using enum client::Reply::Type;
  if (result.outcome == client::Outcome::kTimedOut) return "-TRYAGAIN 0 the library timed out\r\n";
  if (result.outcome == client::Outcome::kUncertain) return "-UNCERTAIN the library gave up\r\n";
  if (result.outcome == client::Outcome::kRefused)
    return Encode({.type = kError, .text = result.error});
  if (result.reply != nullptr) return Encode(*result.reply);
  return Encode(
      {.type = result.outcome == client::Outcome::kOk ? kString : kNil, .text = result.value});
}

}  // namespace

LibraryLink::LibraryLink(EventLoop& loop, const std::vector<Endpoint>& seeds,
                         const client::Login& login)
    : loop_(loop), client_(OptionsFor(seeds, login)) {
  loop_.Watch(client_.descriptor(), *this, {.read = true});
}

void LibraryLink::Send(const Command& command, Callback callback) {
  if (command[0] == "GET") {
    batch_.keys.push_back(command[1]);
    batch_.callbacks.push_back(std::move(callback));
    return;
  }
  const std::vector<std::string_view> words(command.begin(), command.end());
  CHECK(client_.Call(words, [callback = std::move(callback)](const client::Result& result) {
    callback(Encode(result));
  }));
}

void LibraryLink::Poll() {
  Batch batch = std::exchange(batch_, {});
  const std::vector<std::string_view> keys(batch.keys.begin(), batch.keys.end());
  const auto done = [callbacks =
                         std::move(batch.callbacks)](std::span<const client::Result> results) {
    for (size_t i = 0; i < results.size(); ++i) callbacks[i](Encode(results[i]));
  };
  CHECK(keys.empty() || client_.MultiGet(keys, kTimeout, done));
  client_.Poll();
}

}  // namespace gimbal::check
