#include "gimbal/client.h"

#include <utility>

#include "client/net/reactor.h"
#include "client/object_pool.h"
#include "client/routing/router.h"

namespace gimbal::client {
namespace {

// A multi-get's results, with copies of what they point to, kept until the last is in.
struct Gathering {
  std::vector<Result> results;
  std::vector<std::string> texts;
  size_t awaited = 0;
  Client::MultiCallback done;
  ObjectPool<Gathering>* pool = nullptr;

  void Add(size_t index, const Result& result) {
    const bool found = result.outcome == Outcome::kOk;
    texts[index] = found ? result.value : result.error;
    results[index] = {.outcome = result.outcome};
    (found ? results[index].value : results[index].error) = texts[index];
    if (--awaited > 0) return;
    std::exchange(done, nullptr)(results);
    pool->Release(*this);
  }
};

}  // namespace

struct Client::Parts {
  explicit Parts(Options options) : router(reactor, std::move(options)) {}

  Reactor reactor;
  Router router;
  ObjectPool<Gathering> gatherings;
};

Client::Client(Options options) : parts_(std::make_unique<Parts>(std::move(options))) {}

Client::~Client() = default;

bool Client::Get(std::string_view key, Callback done) {
  return parts_->router.Submit({.verb = Verb::kGet, .key = key}, std::move(done));
}

bool Client::GetVersioned(std::string_view key, Callback done) {
  return parts_->router.Submit({.verb = Verb::kGetVersioned, .key = key}, std::move(done));
}

bool Client::Set(std::string_view key, std::string_view value, Callback done,
                 const WriteOptions& options) {
  return parts_->router.Submit({Verb::kSet, key, value, options}, std::move(done));
}

bool Client::Delete(std::string_view key, Callback done, const WriteOptions& options) {
  return parts_->router.Submit({Verb::kDelete, key, {}, {.if_version = options.if_version}},
                               std::move(done));
}

bool Client::MultiGet(std::span<const std::string_view> keys, Duration budget, MultiCallback done) {
  if (keys.empty() || keys.size() > parts_->router.room()) return false;
  Gathering& gathering = parts_->gatherings.Acquire();
  gathering.results.resize(keys.size());
  gathering.texts.resize(keys.size());
  gathering.awaited = keys.size();
  gathering.done = std::move(done);
  gathering.pool = &parts_->gatherings;
  for (size_t i = 0; i < keys.size(); ++i) {
    parts_->router.Submit({.verb = Verb::kGet, .key = keys[i], .timeout = budget},
                          [&gathering, i](const Result& result) { gathering.Add(i, result); });
  }
  return true;
}

void Client::Poll(Duration wait) {
  parts_->reactor.Poll(wait);
  parts_->router.StartBatch();
}

int Client::descriptor() const { return parts_->reactor.descriptor(); }
Duration Client::NextTimeout() const { return parts_->reactor.NextTimeout(); }
bool Client::ready() const { return parts_->router.ready(); }
size_t Client::unfinished() const { return parts_->router.unfinished(); }
const Counters& Client::counters() const { return parts_->router.counters(); }

}  // namespace gimbal::client
