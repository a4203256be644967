#include "bench/run/sweep.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <bitset>
#include <functional>
#include <mutex>

#include "base/check.h"
#include "bench/run/samples.h"
#include "bench/run/threads.h"
#include "bench/workload/values.h"
#include "client/net/reactor.h"

namespace gimbal::bench {
namespace {

// Deep enough to keep every shard busy, shallow enough that none sheds load.
constexpr size_t kBytesInFlightMax = 512 * 1024;
constexpr size_t kReadsInFlightMax = 2048;
// Bounds a thread's memory for putting keys in order.
constexpr size_t kKeysPerBlock = 1 << 18;
constexpr size_t kFaultExamplesMax = 5;

// Passes keys on in blocks, each in the order of its slots. So the requests in flight go to a few
// shards in full packets, where in a large cluster each would have a packet to itself.
class SlotSorter {
 public:
  // `visit` returns whether to go on.
  SlotSorter(uint64_t seed, std::function<bool(const PickedKey&)> visit)
      : random_(seed), visit_(std::move(visit)) {}

  bool Add(const PickedKey& key) {
    keys_.push_back(key);
    return keys_.size() < kKeysPerBlock || Flush();
  }

  bool Flush() {
    if (keys_.empty()) return true;
    std::ranges::stable_sort(keys_, {}, [](const PickedKey& key) { return key.key.slot(); });
    // Each thread starts at another shard.
    std::ranges::rotate(keys_, keys_.begin() + random_.Below(keys_.size()));
    const bool go_on = std::ranges::all_of(keys_, std::ref(visit_));
    keys_.clear();
    return go_on;
  }

 private:
  Random random_;
  std::function<bool(const PickedKey&)> visit_;
  std::vector<PickedKey> keys_;
};

// Gives the sorter one thread's share of the keys that are loaded in the swept slots.
void SweepWorkload(const Plan& plan, size_t thread, SlotSorter sorter) {
  std::bitset<kSlotCount> swept;
  for (const SlotRange range : plan.swept_slots) {
    for (const Slot slot : range.Each()) swept.set(slot);
  }
  if (plan.swept_slots.empty()) swept.set();

  uint64_t first_number = 0;
  for (const KeyRange& range : plan.workload.ranges) {
    for (uint64_t index = thread; index < range.keys; index += plan.threads) {
      if (!swept[Key::SlotOf(range.slots, index)]) continue;
      const PickedKey key{Key(range.slots, index), first_number + index};
      if (plan.workload.churn.IsLoaded(key.key.id()) && !sorter.Add(key)) return;
    }
    first_number += range.keys;
  }
  sorter.Flush();
}

client::Options WithStockPolicy(client::Options options) {
  options.policy = client::Policy::kStock;
  return options;
}

class Loader {
 public:
  Loader(const Plan& plan, size_t thread)
      : plan_(plan), random_(thread), client_(WithStockPolicy(plan.client)) {}

  // Returns false once a write has failed.
  bool Write(const Key& key) {
    MakeValue({.key_id = key.id()}, plan_.workload.value_sizes.Draw(random_), value_);
    const size_t size = key.text().size() + value_.size();
    const auto done = [this, size](const client::Result& result) {
      bytes_finished_ += size;
      if (result.outcome == client::Outcome::kOk) return;
      status_.Update(absl::UnavailableError(fmt::format("a write failed: {}", WhyFailed(result))));
    };
    const size_t hashes = plan_.workload.hashes_per_slot;
    CHECK(hashes == 0 ? client_.Set(key.text(), value_, done)
                      : client_.Call({"HSET", key.HashOf(hashes), key.text(), value_}, done));
    bytes_sent_ += size;
    while (bytes_sent_ - bytes_finished_ > kBytesInFlightMax) client_.Poll(1s);
    return status_.ok();
  }

  absl::Status Finish() {
    while (status_.ok() && client_.unfinished() > 0) client_.Poll(1s);
    return status_;
  }

  uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  const Plan& plan_;
  Random random_;
  std::string value_;
  uint64_t bytes_sent_ = 0;
  uint64_t bytes_finished_ = 0;
  absl::Status status_;
  client::Client client_;
};

class Auditor {
 public:
  Auditor(const Plan& plan, const AnswerChecker& checker)
      : checker_(checker),
        hashes_(plan.workload.hashes_per_slot),
        client_(WithStockPolicy(plan.client)) {}

  // Returns false once a read has gone unanswered, since each further one might take as long.
  bool Read(const PickedKey& key) {
    const AnswerChecker::Read read = checker_.BeginRead(key, client::Reactor::Now());
    const auto done = [this, key, read](const client::Result& result) {
      ++audit_.keys;
      const std::optional<std::string_view> fault = Judge(key, read, result);
      if (!fault || audit_.faults++ >= kFaultExamplesMax) return;
      audit_.examples.push_back(
          fmt::format("{} in slot {}: {}", key.key.text(), key.key.slot(), *fault));
    };
    CHECK(hashes_ == 0 ? client_.Get(key.key.text(), done)
                       : client_.Call({"HGET", key.key.HashOf(hashes_), key.key.text()}, done));
    while (client_.unfinished() > kReadsInFlightMax) client_.Poll(1s);
    return all_answered_;
  }

  Audit Finish() {
    while (client_.unfinished() > 0) client_.Poll(1s);
    return audit_;
  }

 private:
  std::optional<std::string_view> Judge(const PickedKey& key, const AnswerChecker::Read& read,
                                        const client::Result& result) {
    const bool found = result.outcome == client::Outcome::kOk;
    if (!found && result.outcome != client::Outcome::kNotFound) {
      all_answered_ = false;
      return WhyFailed(result);
    }
    return checker_.Judge(key, read, found ? std::optional(result.value) : std::nullopt,
                          client::Reactor::Now());
  }

  const AnswerChecker& checker_;
  const size_t hashes_;
  Audit audit_;
  bool all_answered_ = true;
  client::Client client_;
};

// `sweep` gives a thread's keys to its sorter.
Audit AuditOnEachThread(const Plan& plan, const AnswerChecker& checker,
                        const std::function<void(size_t thread, SlotSorter)>& sweep) {
  Audit total;
  std::mutex mutex;
  const absl::Status started = Join(OnEachThread(plan, [&](size_t thread) {
    Auditor auditor(plan, checker);
    sweep(thread, {plan.seed + thread, [&](const PickedKey& key) { return auditor.Read(key); }});
    const Audit own = auditor.Finish();
    const std::scoped_lock lock(mutex);
    total.keys += own.keys;
    total.faults += own.faults;
    if (total.examples.empty()) total.examples = own.examples;
    return absl::OkStatus();
  }));
  if (!started.ok()) return {.faults = 1, .examples = {std::string(started.message())}};
  return total;
}

}  // namespace

absl::StatusOr<uint64_t> Load(const Plan& plan) {
  std::atomic<uint64_t> bytes = 0;
  const absl::Status loaded = Join(OnEachThread(plan, [&](size_t thread) {
    Loader loader(plan, thread);
    SweepWorkload(plan, thread, {plan.seed + thread, [&](const PickedKey& key) {
                                   return loader.Write(key.key);
                                 }});
    bytes += loader.bytes_sent();
    return loader.Finish();
  }));
  if (!loaded.ok()) return loaded;
  return bytes.load();
}

Audit Verify(const Plan& plan) {
  const AnswerChecker checker(KeyPicker(plan.workload).key_count(), /*other_writers=*/true,
                              plan.workload.churn, /*places_max=*/1);
  return AuditOnEachThread(plan, checker, [&](size_t thread, SlotSorter sorter) {
    SweepWorkload(plan, thread, std::move(sorter));
  });
}

Audit ReadBack(const Plan& plan, const AnswerChecker& checker) {
  const KeyPicker picker(plan.workload);
  return AuditOnEachThread(plan, checker, [&](size_t thread, SlotSorter sorter) {
    for (uint64_t place = thread; place < checker.places(); place += plan.threads) {
      const std::optional<uint64_t> number = checker.WrittenKeyAt(place);
      if (number && !sorter.Add(picker.KeyWithNumber(*number))) return;
    }
    sorter.Flush();
  });
}

}  // namespace gimbal::bench
