#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/check.h"
#include "bench/run/run.h"
#include "bench/run/samples.h"
#include "bench/run/threads.h"
#include "bench/workload/keys.h"
#include "bench/workload/values.h"

namespace gimbal::bench {
namespace {

// Deep enough to keep every shard busy, shallow enough that none sheds load.
constexpr size_t kBytesInFlightMax = 512 * 1024;
// Bounds a thread's memory for putting keys in order.
constexpr uint64_t kKeysPerBlock = 1 << 20;

// Every `step`th key of a range from `first`, in the order of their slots. So the writes in flight
// go to a few shards in full packets, where in a large cluster each would have a packet to itself.
std::vector<Key> BlockOfKeys(const KeyRange& range, const Churn& churn, uint64_t first,
                             uint64_t step, Random& random) {
  std::vector<Key> keys;
  for (uint64_t index = first; index < range.keys && index < first + kKeysPerBlock * step;
       index += step) {
    const Key key(range.slots, index);
    if (churn.IsLoaded(key.id())) keys.push_back(key);
  }
  if (keys.empty()) return keys;
  std::ranges::stable_sort(keys, {}, &Key::slot);
  // Each thread starts at another shard.
  std::ranges::rotate(keys, keys.begin() + random.Below(keys.size()));
  return keys;
}

client::Options WithStockPolicy(client::Options options) {
  options.policy = client::Policy::kStock;
  return options;
}

// Writes one thread's share of the keys.
class Loader {
 public:
  Loader(const Plan& plan, size_t thread)
      : plan_(plan), thread_(thread), random_(thread), client_(WithStockPolicy(plan.client)) {}

  absl::Status Run() {
    for (const KeyRange& range : plan_.workload.ranges) WriteRange(range);
    while (status_.ok() && client_.unfinished() > 0) client_.Poll(1s);
    return status_;
  }

  uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  void WriteRange(const KeyRange& range) {
    Random starts(Key(range.slots, thread_).id());
    for (uint64_t first = thread_; first < range.keys; first += kKeysPerBlock * plan_.threads) {
      for (const Key& key :
           BlockOfKeys(range, plan_.workload.churn, first, plan_.threads, starts)) {
        if (!status_.ok()) return;
        Write(key);
      }
    }
  }

  void Write(const Key& key) {
    MakeValue({.key_id = key.id()}, plan_.workload.value_sizes.Draw(random_), value_);
    const size_t size = key.text().size() + value_.size();
    CHECK(client_.Set(key.text(), value_, [this, size](const client::Result& result) {
      bytes_finished_ += size;
      if (result.outcome == client::Outcome::kOk) return;
      status_.Update(absl::UnavailableError(fmt::format("a write failed: {}", WhyFailed(result))));
    }));
    bytes_sent_ += size;
    while (bytes_sent_ - bytes_finished_ > kBytesInFlightMax) client_.Poll(1s);
  }

  const Plan& plan_;
  const size_t thread_;
  Random random_;
  std::string value_;
  uint64_t bytes_sent_ = 0;
  uint64_t bytes_finished_ = 0;
  absl::Status status_;
  client::Client client_;
};

}  // namespace

absl::StatusOr<uint64_t> Load(const Plan& plan) {
  std::atomic<uint64_t> bytes = 0;
  const absl::Status loaded = Join(OnEachThread(plan, [&](size_t thread) {
    Loader loader(plan, thread);
    absl::Status status = loader.Run();
    bytes += loader.bytes_sent();
    return status;
  }));
  if (!loaded.ok()) return loaded;
  return bytes.load();
}

}  // namespace gimbal::bench
