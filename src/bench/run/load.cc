#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <vector>

#include "base/check.h"
#include "bench/run/run.h"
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
std::vector<Key> BlockOfKeys(const KeyRange& range, uint64_t first, uint64_t step, Random& random) {
  std::vector<Key> keys;
  for (uint64_t index = first; index < range.keys && keys.size() < kKeysPerBlock; index += step) {
    keys.emplace_back(range.slots, index);
  }
  std::ranges::stable_sort(keys, {}, &Key::slot);
  // Each thread starts at another shard.
  std::ranges::rotate(keys, keys.begin() + random.Below(keys.size()));
  return keys;
}

absl::StatusOr<uint64_t> LoadShare(const Plan& plan, size_t thread) {
  if (!PrepareThread(plan.cpus, thread)) return NoSuchCpu();
  client::Options options = plan.client;
  options.policy = client::Policy::kStock;
  client::Client client(options);
  struct {
    uint64_t sent = 0;
    uint64_t finished = 0;
    absl::Status status;
  } bytes;

  Random random(thread);
  std::string value;
  const auto write = [&](const Key& key) {
    MakeValue({.key_id = key.id()}, plan.workload.value_sizes.Draw(random), value);
    const size_t size = key.text().size() + value.size();
    const auto done = [&bytes, size](const client::Result& result) {
      bytes.finished += size;
      if (result.outcome == client::Outcome::kOk) return;
      bytes.status.Update(absl::UnavailableError(fmt::format(
          "a write failed: {}", result.error.empty() ? "no answer in time" : result.error)));
    };
    CHECK(client.Set(key.text(), value, done));
    bytes.sent += size;
    while (bytes.sent - bytes.finished > kBytesInFlightMax) client.Poll(1s);
  };

  for (const KeyRange& range : plan.workload.ranges) {
    Random starts(Key(range.slots, thread).id());
    for (uint64_t first = thread; first < range.keys; first += kKeysPerBlock * plan.threads) {
      for (const Key& key : BlockOfKeys(range, first, plan.threads, starts)) {
        if (!bytes.status.ok()) return bytes.status;
        write(key);
      }
    }
  }
  while (client.unfinished() > 0) client.Poll(1s);
  if (!bytes.status.ok()) return bytes.status;
  return bytes.sent;
}

}  // namespace

absl::StatusOr<uint64_t> Load(const Plan& plan) {
  std::vector<std::future<absl::StatusOr<uint64_t>>> shares;
  for (size_t thread = 0; thread < plan.threads; ++thread) {
    shares.push_back(std::async(std::launch::async, LoadShare, std::cref(plan), thread));
  }
  uint64_t total = 0;
  for (auto& share : shares) {
    const absl::StatusOr<uint64_t> bytes = share.get();
    if (!bytes.ok()) return bytes;
    total += *bytes;
  }
  return total;
}

}  // namespace gimbal::bench
