// A slot is copied as segments while both sides change, and is compared with a map.

#include "store/slot_builder.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <thread>

#include "store/store_testing.h"

namespace gimbal {
namespace {

using EncodedByKey = std::map<std::string, std::string>;

EncodedByKey ContentsOf(const SlotStore& slot) {
  EncodedByKey contents;
  slot.Scan(0, SIZE_MAX, [&](const Record& record) {
    EXPECT_TRUE(contents.emplace(record.key.bytes, Encoded(record)).second);
    EXPECT_EQ(Encoded(slot.Find(record.key).value()), Encoded(record));
  });
  EXPECT_EQ(slot.RecordCount(), contents.size());
  return contents;
}

std::vector<std::string> KeysWithHashesUpTo(const Store& store, size_t count, uint32_t hash_max) {
  std::vector<std::string> keys;
  for (uint64_t number = 0; keys.size() < count; ++number) {
    std::string key = std::to_string(number);
    if (IndexHashOf(store.secret(), {key}) <= hash_max) keys.push_back(std::move(key));
  }
  return keys;
}

void AddRun(Store& store, SlotBuilder& builder, std::string_view records, bool lends) {
  BulkRun run;
  ASSERT_TRUE(run.Survey(records, store.secret()));
  const bool lent = lends && store.Lend(run);
  run.FillBlocks();
  builder.Add(run);
  if (lent) store.EndLoan(run);
}

struct TransferCase {
  size_t keys;
  size_t value_bytes_max;
  size_t chunk_bytes_max;
  uint32_t hash_max = UINT32_MAX;
};

class Transfer : public testing::TestWithParam<TransferCase> {
 protected:
  struct InFlight {
    GatherList list;
    Pin pin;
  };

  // Half of the values have one size, and so are written in place.
  void Write(const std::string& key) {
    const bool deletes = random_() % 8 == 0;
    const size_t size = random_() % 2 == 0 ? 10 : random_() % GetParam().value_bytes_max;
    const std::string value(deletes ? 0 : size, static_cast<char>(random_()));
    version_ = Next(version_);
    const std::string record =
        Encoded({.key = {key},
                 .value = value,
                 .version = version_,
                 .type = deletes ? ValueType::kTombstone : ValueType::kString,
                 .expires_at = !deletes && key.back() == '7' ? WallMs{5} : 0});
    deletes ? void(model_.erase(key)) : void(model_[key] = record);
    donor_->Apply(record);
    if (filler_ != nullptr) filler_->Apply(record);
  }

  // A few keys are far busier than the rest.
  void Churn(size_t writes) {
    for (; writes > 0; --writes)
      Write(keys_[Draw(random_, keys_.size() + 1, random_() % 2) % keys_.size()]);
    donors_store_.Work();
    fillers_store_.Work();
  }

  // Each chunk is gathered only after the donor has changed again.
  void Sweep(SlotBuilder& builder, Version since) {
    std::deque<InFlight> in_flight;
    LogCursor cursor{};
    for (bool ended = false; !ended || !in_flight.empty();) {
      if (!ended && random_() % 5 < 2) {
        GatherList list;
        ended = donor_->Export(cursor, 1 + random_() % GetParam().chunk_bytes_max,
                               {.through = since}, list);
        const Pin pin = donors_store_.PinRecords({&list, 1});
        in_flight.push_back({std::move(list), pin});
      } else if (!in_flight.empty()) {
        std::string records;
        in_flight.front().list.AppendTo(records);
        in_flight.front().pin.Release();
        in_flight.pop_front();
        AddRun(fillers_store_, builder, records, random_() % 2 == 0);
      }
      Churn(random_() % 8);
    }
  }

  MemoryPool pool_{1024 * kMiB, MemoryPool::Backing::kHeap};
  Store donors_store_{pool_};
  Store fillers_store_{pool_};
  std::unique_ptr<SlotStore> donor_ = donors_store_.Create();
  std::unique_ptr<SlotStore> filler_;
  std::mt19937_64 random_{GetParam().keys};
  std::vector<std::string> keys_ =
      KeysWithHashesUpTo(donors_store_, GetParam().keys, GetParam().hash_max);
  EncodedByKey model_;
  Version version_{};
};

INSTANTIATE_TEST_SUITE_P(Slots, Transfer,
                         testing::Values(TransferCase{1, 20, 64}, TransferCase{40, 100, 256},
                                         TransferCase{60, 200'000, 256 * kKiB},
                                         TransferCase{3000, 20, 1000},
                                         TransferCase{20'000, 400, 128 * kKiB},
                                         TransferCase{6000, 40, 64 * kKiB, UINT32_MAX / 300}));

TEST_P(Transfer, EndsWithWhatAModelHas) {
  for (const std::string& key : keys_) Write(key);
  for (int round = 0; round < 6 && !HasFailure(); ++round) {
    donor_->KeepTombstones(round % 3 == 1);
    Churn(keys_.size());
    filler_ = fillers_store_.Create();
    filler_->KeepTombstones(true);
    SlotBuilder builder(fillers_store_, kNoSlot);
    Sweep(builder, version_);
    Churn(keys_.size() / 4);
    std::jthread relay;
    builder.Seal([&](const std::shared_ptr<IndexBuild>& index) {
      if (round % 2 == 0) return false;
      relay = std::jthread([index] {
        while (index->Step()) continue;
      });
      return true;
    });
    std::unique_ptr<SlotStore> successor;
    while (successor == nullptr) {
      ASSERT_TRUE(Eventually([&] { return builder.CanWork(); }));
      Churn(20);
      successor = builder.Work(*filler_);
    }
    fillers_store_.Discard(std::exchange(filler_, std::move(successor)));
    filler_->KeepTombstones(false);
    EXPECT_TRUE(ContentsOf(*filler_) == model_);
    EXPECT_EQ(filler_->KeyValueBytes(), donor_->KeyValueBytes());
    EXPECT_EQ(filler_->ExpiringRecordCount(), donor_->ExpiringRecordCount());
    EXPECT_TRUE(filler_->MayHaveExpired(5) || filler_->ExpiringRecordCount() == 0);
    EXPECT_EQ(fillers_store_.RecordCount(), model_.size());
    // It is an ordinary store from then on.
    Churn(keys_.size());
    Settle(fillers_store_);
    EXPECT_TRUE(ContentsOf(*filler_) == model_);
    fillers_store_.Discard(std::move(filler_));
  }
  EXPECT_TRUE(ContentsOf(*donor_) == model_);
  donors_store_.Discard(std::move(donor_));
  Settle(donors_store_);
  Settle(fillers_store_);
  EXPECT_EQ(pool_.Used(), 0U);
}

class Building : public testing::Test {
 protected:
  static std::string RunOf(std::span<const std::string> keys, uint64_t version) {
    std::string run;
    for (const std::string& key : keys) {
      AppendRecord({.key = {key}, .value = "value", .version = Version{version}}, run);
    }
    return run;
  }

  std::unique_ptr<SlotStore> Finish(SlotBuilder& builder) {
    builder.Seal([](const auto&) { return false; });
    for (;; ++slices_) {
      if (std::unique_ptr<SlotStore> successor = builder.Work(*slot_)) return successor;
    }
  }

  MemoryPool pool_{256 * kMiB, MemoryPool::Backing::kHeap};
  Store store_{pool_};
  std::unique_ptr<SlotStore> slot_ = store_.Create();
  std::vector<std::string> keys_ = KeysWithHashesUpTo(store_, 10'000, UINT32_MAX);
  size_t slices_ = 0;
};

TEST_F(Building, KeepsTheNewestOfEachKey) {
  SlotBuilder builder(store_, kNoSlot);
  for (const uint64_t version : {2, 3, 1, 3}) AddRun(store_, builder, RunOf(keys_, version), true);
  const std::unique_ptr<SlotStore> built = Finish(builder);
  EXPECT_EQ(built->IndexSize(), keys_.size());
  for (const std::string& key : keys_) EXPECT_EQ(built->Find({key}).value().version, Version{3});
}

TEST_F(Building, NeedsNoMoreMemoryThanMerging) {
  SlotBuilder builder(store_, kNoSlot);
  AddRun(store_, builder, RunOf(keys_, 1), true);
  const std::unique_ptr<SlotStore> merged = store_.Create();
  merged->Expect(keys_.size());
  merged->MergeBulk(RunOf(keys_, 1));
  EXPECT_LE(Finish(builder)->MemoryBytes(), merged->MemoryBytes() + merged->MemoryBytes() / 200);
}

TEST_F(Building, MergesAHotSlotInSlices) {
  slot_->Apply(RunOf(keys_, 2));
  SlotBuilder builder(store_, kNoSlot);
  EXPECT_EQ(Finish(builder)->RecordCount(), keys_.size());
  EXPECT_GT(slices_, keys_.size() / 200);
}

TEST_F(Building, LetsASweepOfThePredecessorGoOn) {
  slot_->Apply(RunOf(std::span(keys_).first(1000), 2));
  LogCursor cursor{};
  std::string swept;
  ASSERT_FALSE(slot_->Export(cursor, 64 * kKiB, {}, swept));
  SlotBuilder builder(store_, kNoSlot);
  AddRun(store_, builder, RunOf(keys_, 1), true);
  const std::unique_ptr<SlotStore> built = Finish(builder);
  while (!built->Export(cursor, 64 * kKiB, {}, swept)) continue;
  const std::unique_ptr<SlotStore> copy = store_.Create();
  copy->Apply(swept);
  EXPECT_EQ(copy->Digest(), built->Digest());
}

TEST_F(Building, GivesAllBackWhenAbandonedAtAnyPoint) {
  for (int slices = 0; slices < 20; ++slices) {
    {
      SlotBuilder builder(store_, kNoSlot);
      AddRun(store_, builder, RunOf(keys_, 1), true);
      builder.Seal([](const auto&) { return false; });
      for (int left = slices; left > 0 && builder.Work(*slot_) == nullptr;) --left;
      EXPECT_EQ(store_.RecordCount(), 0U);
    }
    Settle(store_);
    EXPECT_EQ(pool_.Used(), 0U);
  }
}

TEST(IndexBuild, TakesFewStepsWhateverTheHashes) {
  constexpr uint32_t kEntries = 200'000;
  for (const uint32_t hashes : {1U, 1000U, 1U << 20, UINT32_MAX}) {
    IndexBuild build;
    std::mt19937 random(hashes);
    for (uint32_t i = 0; i < kEntries; ++i) build.Add(random() % hashes, {i, 0});
    size_t steps = 0;
    while (build.Step()) ++steps;
    EXPECT_LT(steps, kEntries / 500);
    size_t entries = build.leftovers().size();
    for (const IndexTable::Draft& table : build.tables()) entries += table.size;
    EXPECT_EQ(entries, kEntries);
    EXPECT_TRUE(hashes != UINT32_MAX || build.leftovers().size() < 20);
  }
}

}  // namespace
}  // namespace gimbal
