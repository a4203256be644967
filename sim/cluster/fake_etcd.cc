#include "sim/cluster/fake_etcd.h"

#include <algorithm>
#include <memory>

namespace gimbal::sim {
namespace {

constexpr Duration kCallTimeout = 100ms;

}  // namespace

void FakeEtcd::Stall(Duration length) {
  world_.trace.Note("etcd stalls for {:.3f} s", Seconds(length));
  stalled_until_ = std::max(stalled_until_, world_.now() + length);
}

void FakeEtcd::Travel(Host from, Host to, Task arrive) {
  if (!world_.network.Passes(from, to)) return;
  // The extra stands for etcd's own round of consensus.
  Duration delay = world_.network.DrawDelay(from, to) + world_.random.Between(200us, 2ms);
  if (world_.random.Chance(flakiness)) {
    if (world_.random.Chance(0.5)) return;
    delay += world_.random.Scale(50ms, 1s);
  }
  world_.scheduler.After(delay, std::move(arrive));
}

void FakeEtcd::WhenServing(Task call) {
  if (serving()) {
    call();
  } else if (world_.random.Chance(0.3)) {
    const Instant when = stalled_until_ + world_.random.Scale(100us, 100ms);
    world_.scheduler.At(when,
                        [this, call = std::move(call)]() mutable { WhenServing(std::move(call)); });
  }
}

std::vector<KeyValue> FakeEtcd::Read(const std::string& prefix) const {
  std::vector<KeyValue> found;
  for (auto at = values.lower_bound(prefix); at != values.end(); ++at) {
    if (!at->first.starts_with(prefix)) break;
    found.push_back({at->first, at->second});
  }
  return found;
}

TxnOutcome FakeEtcd::Commit(const MetaTxn& txn) {
  if (!txn.IsWithinLimits()) return TxnOutcome::kUnknown;
  const auto guard = values.find(txn.guard.key);
  const bool holds =
      guard == values.end() ? txn.guard.value.empty() : guard->second == txn.guard.value;
  if (!holds) return TxnOutcome::kRefused;
  for (const KeyRange& range : txn.deletes) {
    values.erase(values.lower_bound(range.first), values.lower_bound(range.end));
  }
  for (const KeyValue& put : txn.puts) values[put.key] = put.value;
  return TxnOutcome::kCommitted;
}

template <typename Result>
void EtcdClient::Call(std::function<Result()> serve, Result on_timeout,
                      std::function<void(Result)> done) {
  // The first of the reply and the timeout counts.
  auto finish = [this, done = std::make_shared<decltype(done)>(std::move(done))](Result result) {
    if (!*done) return;
    caller_.Post([done = std::exchange(*done, nullptr), result = std::move(result)]() mutable {
      done(std::move(result));
    });
  };
  etcd_.world_.scheduler.After(kCallTimeout, [=] { finish(on_timeout); });

  const Host home = caller_.process().host();
  etcd_.Travel(home, etcd_.host(), [=, this] {
    etcd_.WhenServing([=, this] {
      etcd_.Travel(etcd_.host(), home,
                   [finish, result = serve()]() mutable { finish(std::move(result)); });
    });
  });
}

void EtcdClient::Read(const std::string& prefix, ReadDone done) {
  Call<std::optional<std::vector<KeyValue>>>([this, prefix] { return etcd_.Read(prefix); },
                                             std::nullopt, std::move(done));
}

void EtcdClient::Commit(const MetaTxn& txn, TxnDone done) {
  if (etcd_.on_transaction) etcd_.on_transaction(txn);
  Call<TxnOutcome>([this, txn] { return etcd_.Commit(txn); }, TxnOutcome::kUnknown,
                   std::move(done));
}

}  // namespace gimbal::sim
