#include <fmt/format.h>

#include <future>

#include "base/check.h"
#include "bench/run/run.h"
#include "bench/run/threads.h"
#include "bench/workload/keys.h"
#include "bench/workload/values.h"

namespace gimbal::bench {
namespace {

// Deep enough to keep every shard busy, shallow enough that none sheds load.
constexpr size_t kBytesInFlightMax = 512 * 1024;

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
  for (const KeyRange& range : plan.workload.ranges) {
    for (uint64_t index = thread; index < range.keys && bytes.status.ok(); index += plan.threads) {
      const Key key(range.slots, index);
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
