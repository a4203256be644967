// What the store costs: memory a record, overwrites near the budget, bulk speed, and its slices.
// Each case runs once, at full size; the counters are the results.

#include <benchmark/benchmark.h>
#include <malloc.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "store/store_testing.h"

namespace gimbal {
namespace {

using Backing = MemoryPool::Backing;
constexpr size_t kLargeBudget = 8192 * kMiB;
constexpr size_t kChunkBytes = 128 * kKiB;

double SecondsNow() { return Seconds(std::chrono::steady_clock::now().time_since_epoch()); }

template <typename A, typename B>
double Ratio(A a, B b) {
  return static_cast<double>(a) / static_cast<double>(b);
}

// Counts calls by the microseconds they took.
class Timings {
 public:
  template <typename Call>
  void Time(Call call) {
    const double start = SecondsNow();
    call();
    const double seconds = SecondsNow() - start;
    total_seconds_ += seconds;
    ++counts_[std::min(counts_.size() - 1, static_cast<size_t>(seconds * 1e6))];
    ++calls_;
  }

  double TotalSeconds() const { return total_seconds_; }

  void Report(benchmark::State& state, const std::string& name) const {
    state.counters[name + "_us_p50"] = Quantile(0.5);
    state.counters[name + "_us_p99.9"] = Quantile(0.999);
    state.counters[name + "_us_max"] = Quantile(1);
  }

 private:
  double Quantile(double share) const {
    size_t micros = 0;
    for (size_t seen = counts_[0]; Ratio(seen, calls_) < share;) seen += counts_[++micros];
    return static_cast<double>(micros);
  }

  std::vector<size_t> counts_ = std::vector<size_t>(100'000);
  size_t calls_ = 0;
  double total_seconds_ = 0;
};

// Until reserves have shrunk and freed pages are gone.
void Rest() {
  std::this_thread::sleep_for(700ms);
  for (size_t before = SIZE_MAX; ResidentBytes() < before; std::this_thread::sleep_for(10ms)) {
    before = ResidentBytes();
  }
}

void LoadAndFind(benchmark::State& state) {
  constexpr uint64_t kCount = 10'000'000;
  constexpr uint64_t kFinds = 2'000'000;
  Timings writes;
  malloc_trim(0);
  const size_t before = ResidentBytes();
  MemoryPool pool(kLargeBudget, Backing::kMapped);
  NumberedRecords data(pool, state.range(0));
  for (auto _ : state) {
    for (uint64_t number = 0; number < kCount; ++number) writes.Time([&] { data.Write(number); });
  }
  Settle(data.store);
  Rest();
  state.counters["overhead_bytes"] =
      Ratio(ResidentBytes() - before, kCount) - NumberedRecords::kKeyValueBytes;
  writes.Report(state, "write");

  const double start = SecondsNow();
  uint64_t number = 0;
  for (uint64_t i = 0; i < kFinds; ++i) {  // Each depends on the last, so misses do not overlap.
    const Record record = data.SlotOf(number)->Find(data.KeyOf(number)).value();
    number = (static_cast<uint64_t>(record.version) * 2'654'435'761 + i) % kCount;
  }
  state.counters["find_ns"] = (SecondsNow() - start) * 1e9 / kFinds;
}
BENCHMARK(LoadAndFind)->ArgName("slots")->Arg(16384)->Arg(3000)->Arg(1)->Iterations(1);

void Overwrite(benchmark::State& state) {
  MemoryPool pool(state.range(0) * kMiB, Backing::kMapped);
  NumberedRecords data(pool, state.range(1));
  const uint64_t count = pool.Budget() * 85 / 100 / NumberedRecords::kKeyValueBytes;
  data.Load(count);
  std::mt19937_64 random(1);
  Timings slices;
  size_t room_min = pool.Room();
  for (auto _ : state) {
    for (uint64_t i = 0; i < count; ++i) {
      data.Write(Draw(random, count, state.range(2) != 0));
      room_min = std::min(room_min, pool.Room());
      while (data.store.HasUrgentWork()) slices.Time([&] { data.store.Work(); });
    }
  }
  state.counters["upkeep_us_per_write"] = Ratio(slices.TotalSeconds() * 1e6, count);
  state.counters["room_min_KiB"] = Ratio(room_min, kKiB);
  slices.Report(state, "slice");
}
BENCHMARK(Overwrite)
    ->ArgNames({"MiB", "slots", "zipf"})
    ->ArgsProduct({{64}, {10'000}, {0, 1}})
    ->ArgsProduct({{512}, {3000, 1}, {0, 1}})
    ->Iterations(1);

// Overwrites every record twice in slots of 180,000, on a shard that has time for all its upkeep.
void OverwriteUnevenly(benchmark::State& state) {
  constexpr size_t kSlots = 12;
  constexpr uint64_t kCount = kSlots * 180'000;
  malloc_trim(0);
  const size_t before = ResidentBytes();
  MemoryPool pool(kCount * (NumberedRecords::kKeyValueBytes + 28) * 100 / state.range(0),
                  Backing::kMapped);
  NumberedRecords data(pool, kSlots);
  data.Load(kCount);
  std::mt19937_64 random(1);
  Timings slices;
  for (auto _ : state) {
    for (uint64_t i = 0; i < 2 * kCount; ++i) {
      data.WriteUnevenly(Draw(random, kCount, state.range(1) != 0), random);
      while (data.store.HasWork()) slices.Time([&] { data.store.Work(); });
    }
  }
  Rest();
  const auto overhead = [](size_t bytes) {
    return Ratio(bytes, kCount) - NumberedRecords::kKeyValueBytes;
  };
  state.counters["accounted_overhead"] = overhead(pool.Used());
  state.counters["resident_overhead"] = overhead(ResidentBytes() - before);
  state.counters["upkeep_us_per_write"] = Ratio(slices.TotalSeconds() * 1e6, 2 * kCount);
  slices.Report(state, "slice");
}
BENCHMARK(OverwriteUnevenly)
    ->ArgNames({"full%", "zipf"})
    ->ArgsProduct({{25, 75}, {0, 1}})
    ->Iterations(1);

// Copies every third slot to another pool, as a move does, and then discards them.
void Move(benchmark::State& state) {
  MemoryPool source_pool(kLargeBudget, Backing::kMapped);
  MemoryPool target_pool(kLargeBudget, Backing::kMapped);
  NumberedRecords source(source_pool, state.range(0));
  NumberedRecords target(target_pool, state.range(0));
  source.Load(10'000'000);
  Settle(source.store);
  Timings exports;
  Timings gathers;
  Timings surveys;
  Timings merges;
  Timings slices;
  const long faults_before = FaultsOfThisThread();
  const double copy_start = SecondsNow();
  for (auto _ : state) {
    std::string chunk;
    BulkRun run;
    for (size_t i = 0; i < source.slots.size(); i += 3) {
      LogCursor cursor = state.range(1) != 0 ? source.slots[i]->StartOfSweepByHash() : LogCursor{};
      for (bool done = false; !done; chunk.clear()) {
        GatherList list;
        exports.Time([&] { done = source.slots[i]->Export(cursor, kChunkBytes, {}, list); });
        gathers.Time([&] { list.AppendTo(chunk); });
        while (!target.store.Warm(0)) std::this_thread::sleep_for(50us);
        surveys.Time([&] { run.Survey(chunk, target.store.secret()); });
        bool lent = false;
        merges.Time([&] { lent = target.store.Lend(run); });
        surveys.Time([&] { run.FillBlocks(); });
        merges.Time([&] {
          target.slots[i]->Expect(source.slots[i]->IndexSize());
          target.slots[i]->MergeBulk(run);
          if (lent) target.store.EndLoan(run);
        });
      }
    }
  }
  const size_t records = target.store.RecordCount();
  const double gigabytes = Ratio(records * NumberedRecords::kKeyValueBytes, 1e9);
  state.counters["copy_GB/s"] = gigabytes / (SecondsNow() - copy_start);
  state.counters["faults"] = static_cast<double>(FaultsOfThisThread() - faults_before);
  state.counters["export_M/s"] = Ratio(records, 1e6) / exports.TotalSeconds();
  state.counters["gather_M/s"] = Ratio(records, 1e6) / gathers.TotalSeconds();
  state.counters["survey_and_copy_M/s"] = Ratio(records, 1e6) / surveys.TotalSeconds();
  state.counters["merge_M/s"] = Ratio(records, 1e6) / merges.TotalSeconds();
  merges.Report(state, "merge");

  Rest();
  const size_t resident = ResidentBytes();
  const double free_start = SecondsNow();
  for (size_t i = 0; i < source.slots.size(); i += 3) {
    source.store.Discard(std::move(source.slots[i]));
  }
  while (source.store.HasWork()) slices.Time([&] { source.store.Work(); });
  state.counters["free_GB/s"] = gigabytes / (SecondsNow() - free_start);
  Rest();
  state.counters["freed_bytes_per_record"] = Ratio(resident - ResidentBytes(), records);
  slices.Report(state, "free_slice");
}
BENCHMARK(Move)
    ->ArgNames({"slots", "by_hash"})
    ->ArgsProduct({{16384, 1500, 60, 12}, {0, 1}})
    ->Iterations(1);

}  // namespace
}  // namespace gimbal

BENCHMARK_MAIN();
