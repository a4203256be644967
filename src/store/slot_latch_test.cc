// Real threads, for ThreadSanitizer.

#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <stop_token>

#include "store/store_testing.h"

namespace gimbal {
namespace {

// Each write gives two keys one value, all of whose bytes follow from its version.
class SlotLatchTest : public testing::Test {
 protected:
  static constexpr Slot kSlots = 4;
  static constexpr uint64_t kPairs = 1500;

  SlotLatchTest() {
    store_.SetLatches([this](Slot slot) -> SlotLatch& { return latches_[slot]; });
    for (Slot slot = 0; slot < kSlots; ++slot) slots_[slot] = store_.Create(slot);
  }

  static std::string NameOf(uint64_t pair, char side) { return side + std::to_string(pair); }

  std::string Pair(uint64_t pair, size_t bytes, ValueType type = ValueType::kString) {
    version_ = Next(version_);
    const std::string value(bytes, static_cast<char>(version_));
    return Encoded({{NameOf(pair, 'a')}, value, version_, type}) +
           Encoded({{NameOf(pair, 'b')}, value, version_, type});
  }

  void Read(Slot slot, uint64_t pair) {
    const SlotStore& records = *slots_[slot];
    const SlotStore::Probe probe{&records, records.IndexHashOf({NameOf(pair, 'a')})};
    SlotStore::Prefetch({&probe, 1}, SlotStore::Purpose::kFind);
    const std::optional<Record> a = records.Find({NameOf(pair, 'a')});
    const std::optional<Record> b = records.Find({NameOf(pair, 'b')});
    if (!a || a->IsTombstone()) {
      ASSERT_TRUE(!b || b->IsTombstone());
      return;
    }
    ASSERT_TRUE(b && a->version == b->version && a->value == b->value);
    ASSERT_EQ(a->value.find_first_not_of(static_cast<char>(a->version)), std::string_view::npos);
    pairs_seen_.fetch_add(1, std::memory_order_relaxed);
  }

  std::jthread StartReader(uint64_t seed) {
    return std::jthread([this, seed](const std::stop_token& stop) {
      std::mt19937_64 random(seed);
      while (!stop.stop_requested()) {
        const Slot slot = random() % kSlots;
        if (!latches_[slot].TryReadPatiently()) continue;
        Read(slot, random() % kPairs);
        latches_[slot].EndRead();
      }
    });
  }

  void ChangeSomething() {
    SlotStore& slot = *slots_[random_() % kSlots];
    const uint64_t pair = random_() % kPairs;
    const uint64_t kind = random_() % 100;
    if (kind < 50) {
      slot.Apply(Pair(pair, 100));
    } else if (kind < 85) {
      slot.Apply(Pair(pair, random_() % 500));
    } else if (kind < 97) {
      slot.Apply(Pair(pair, 0, ValueType::kTombstone));
    } else if (kind < 98) {
      slot.KeepTombstones(pair % 2 == 0);
    } else {
      std::string run;
      for (uint64_t i = 0; i < 40; ++i) run += Pair((pair + i) % kPairs, 100);
      slot.Expect(2 * pair);
      slot.MergeBulk(run);
    }
  }

  MemoryPool pool_{64 * kMiB, MemoryPool::Backing::kHeap};
  std::array<SlotLatch, kSlots> latches_;
  Store store_{pool_};
  std::array<std::unique_ptr<SlotStore>, kSlots> slots_;
  std::mt19937_64 random_{1};
  Version version_{};
  std::atomic<size_t> pairs_seen_ = 0;
};

TEST_F(SlotLatchTest, ReadersSeeWholeEntriesWhileRecordsAreChangedCleanedAndMoved) {
  const std::jthread one = StartReader(1);
  const std::jthread other = StartReader(2);
  for (size_t slices = 0; slices < 500 || pairs_seen_ < 20'000;) {
    ChangeSomething();
    for (; store_.HasWork(); ++slices) store_.Work();
  }
}

}  // namespace
}  // namespace gimbal
