#include "gimbal/client.h"

#include <algorithm>
#include <list>
#include <utility>

#include "base/once.h"
#include "client/command_kinds.h"
#include "client/disk_waits.h"
#include "client/net/reactor.h"
#include "client/object_pool.h"
#include "client/read_batch.h"
#include "client/routing/router.h"
#include "client/sweeps.h"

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
    // Also if the callback throws.
    const auto release = [](Gathering* self) { self->pool->Release(*self); };
    const std::unique_ptr<Gathering, decltype(release)> held(this);
    std::exchange(done, nullptr)(results);
  }
};

class OneRead final : public ReadBatch {
 public:
  OneRead(Router& router, Client::Callback done) : router_(router), done_(std::move(done)) {}

  void OnResult(size_t /*read*/, const Result& result, Instant /*now*/) override {
    router_.Tell(done_, result);
  }

 private:
  Router& router_;
  const Client::Callback done_;
};

}  // namespace

struct Client::Parts {
  Parts(Options options, Environment* given)
      : router(given != nullptr ? *given : reactor.emplace(), std::move(options)) {}

  // Two processes that shared a connection would take each other's replies.
  void LeaveParent() {
    if (reactor && reactor->LeaveParent()) router.AfterFork();
  }

  // Unless the caller has given an environment.
  std::optional<Reactor> reactor;
  Router router;
  ObjectPool<Gathering> gatherings;
  std::list<DiskWait> disk_waits;
};

struct Writes::Slots : WrittenSlots {};

Writes::Writes() = default;
Writes::Writes(Writes&& other) noexcept = default;
Writes& Writes::operator=(Writes&& other) noexcept = default;
Writes::~Writes() = default;

void Writes::Add(const Result& result) {
  for (const WritePlace& place : result.written) {
    if (slots_ == nullptr) slots_ = std::make_unique<Slots>();
    const Instant sent_at(place.sent_at);
    const Instant runs_by = sent_at + once::kLifetime;
    slots_->Add({place.slot,
                 {place.tablet_first, place.tablet_last},
                 Version{place.after},
                 StartOf(Epoch{place.epoch}),
                 sent_at,
                 result.outcome == Outcome::kUncertain ? std::optional(runs_by) : std::nullopt});
  }
}

size_t Writes::MemoryBytes() const { return slots_ == nullptr ? 0 : slots_->MemoryBytes(); }

Client::Client(Options options) : parts_(std::make_unique<Parts>(std::move(options), nullptr)) {}

// A template, so that the public header adds no name to its users' programs.
template <typename Simulated>
Client::Client(Options options, Simulated& environment)
    : parts_(std::make_unique<Parts>(std::move(options), &environment)) {}
template Client::Client(Options, Environment&);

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

bool Client::Call(Words command, Callback done, Timeout timeout, HasRoom has_room) {
  Router& router = parts_->router;
  Operation operation{
      .verb = Verb::kAskServer, .key = FirstKeyOf(command), .timeout = timeout, .words = command};
  switch (KindOf(command)) {
    case CommandKind::kRead:
      operation.verb = Verb::kRead;
      break;
    case CommandKind::kReadAtOwner:
      operation.verb = Verb::kAskOwner;
      break;
    case CommandKind::kWrite:
      // Without a key it is malformed, and the server can say so best without ONCE around it.
      if (command.size() > 1) operation.verb = Verb::kWrite;
      break;
    case CommandKind::kKeyless:
      break;
    case CommandKind::kOfAConnection:
      operation.refusal = "ERR this command needs a connection of its own to a server";
      break;
    case CommandKind::kScan:
      return ScanCluster(router, command, timeout, std::move(done));
    case CommandKind::kCountKeys:
      if (command.size() == 1) return CountClustersKeys(router, timeout, nullptr, std::move(done));
      operation.refusal = "ERR wrong number of arguments for 'dbsize' command";
      break;
    case CommandKind::kFlush:
      if (command.size() == 1 ||
          (command.size() == 2 && (Is(command[1], "sync") || Is(command[1], "async")))) {
        return FlushCluster(router, timeout, nullptr, std::move(done));
      }
      operation.refusal = "ERR syntax error";
      break;
    case CommandKind::kWaitAof:
      return WaitAof(router.writes(), command, nullptr, std::move(done));
  }
  return router.Submit(operation, std::move(done), std::move(has_room));
}

bool Client::SharedRead(uint16_t slot, Words command, Callback done, Timeout timeout) {
  auto read = std::make_shared<OneRead>(parts_->router, std::move(done));
  read->Add(slot % kSlotCount, command);
  return ReadTogether(std::move(read), timeout);
}

bool Client::ReadTogether(std::shared_ptr<ReadBatch> batch, Timeout timeout) {
  return parts_->router.Submit(std::move(batch), timeout);
}

bool Client::Flush(TimeLeft time_left, Callback done) {
  return FlushCluster(parts_->router, std::nullopt, std::move(time_left), std::move(done));
}

bool Client::CountKeys(TimeLeft time_left, Callback done) {
  return CountClustersKeys(parts_->router, std::nullopt, std::move(time_left), std::move(done));
}

bool Client::WaitAof(Writes& writes, Words command, TimeLeft time_left, Callback done) {
  Router& router = parts_->router;
  if (router.room() == 0) return false;
  if (writes.slots_ == nullptr) writes.slots_ = std::make_unique<Writes::Slots>();
  parts_->disk_waits.emplace_back(router, *writes.slots_, WaitAofArguments::Of(command),
                                  std::move(time_left), std::move(done));
  return true;
}

Transaction& Transaction::Watch(std::string_view key, std::string_view stamp) {
  if (!key_) key_ = key;
  watched_.emplace_back(key);
  watched_.emplace_back(stamp);
  return *this;
}

Transaction& Transaction::Add(Words command) {
  if (!key_) key_ = FirstKeyOf(command);
  writes_ |= command.empty() || KindOf(command[0]) != CommandKind::kRead;
  commands_.push_back(std::to_string(command.size()));
  commands_.insert(commands_.end(), command.begin(), command.end());
  return *this;
}

bool Client::Execute(const Transaction& transaction, Callback done, Timeout timeout,
                     HasRoom has_room) {
  const std::string key = transaction.key_.value_or("");
  const std::string watches =
      transaction.is_in_turn_ ? "INTURN" : std::to_string(transaction.watched_.size() / 2);
  std::vector<std::string_view> words{"TRANSACT", key, watches};
  words.insert(words.end(), transaction.watched_.begin(), transaction.watched_.end());
  words.insert(words.end(), transaction.commands_.begin(), transaction.commands_.end());
  const Verb reading = transaction.watched_.empty() ? Verb::kRead : Verb::kAskOwner;
  const Verb verb = transaction.writes_ ? Verb::kWrite : reading;
  return parts_->router.Submit(
      {.verb = verb, .key = key, .timeout = timeout, .words = words},
      [done = std::move(done)](Result result) {
        if (result.outcome == Outcome::kNotFound) {
          result.outcome = Outcome::kConflict;
        }
        done(result);
      },
      std::move(has_room));
}

void Client::SetLeastGap(Duration gap) { parts_->router.SetLeastGap(gap); }

void Client::Poll(Duration wait) {
  parts_->LeaveParent();
  parts_->router.environment().Poll(wait);
  parts_->router.StartBatch();
  parts_->disk_waits.remove_if([](const DiskWait& wait) { return wait.IsFinished(); });
  parts_->router.RethrowAny();
}

int Client::descriptor() const {
  parts_->LeaveParent();
  return parts_->reactor ? parts_->reactor->descriptor() : -1;
}
Duration Client::NextTimeout() const { return parts_->router.environment().NextTimeout(); }
bool Client::ready() const { return parts_->router.ready(); }
const std::string& Client::last_trouble() const { return parts_->router.last_trouble(); }
bool Client::has_only_current_servers() const { return parts_->router.routes().all_know_tracks(); }
uint16_t Client::TabletOf(uint16_t slot) const {
  return parts_->router.routes().PlaceOf(slot % kSlotCount).tablet_first;
}
size_t Client::unfinished() const {
  return parts_->router.unfinished() + parts_->disk_waits.size();
}
size_t Client::load() const { return parts_->router.load() + parts_->disk_waits.size(); }
int64_t Client::ClusterTime() const {
  return parts_->router.time().At(parts_->router.environment().now());
}
Duration Client::time_missed() const { return parts_->router.time().missed(); }
const Counters& Client::counters() const { return parts_->router.counters(); }

}  // namespace gimbal::client
