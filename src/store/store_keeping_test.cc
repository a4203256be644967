#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>

#include "store/store_testing.h"

namespace gimbal {
namespace {

constexpr uint64_t kKeepersCluster = 77;

// A store that passes from one pool to the next as a file, and what it should hold.
class AKeptStore : public testing::Test {
 protected:
  static constexpr size_t kBudget = 600 * kMiB;
  static constexpr size_t kSlots = 5;

  AKeptStore() {
    Begin({});
    for (size_t i = 0; i < kSlots; ++i) slots_.push_back(store_->Create());
  }

  void Begin(const KeptPages& kept) {
    pool_.emplace(kBudget, MemoryPool::Backing::kShared);
    store_.emplace(*pool_, kept).SetCluster(kKeepersCluster);
  }

  // The last slot stays empty.
  void Churn(int writes) {
    for (; writes > 0; --writes) {
      const uint64_t number = random_() % 30'000;
      const std::string key = std::to_string(number);
      const bool deletes = random_() % 4 == 0;
      const std::string value(deletes ? 0 : random_() % (number % 1000 == 0 ? 90'000 : 400), 'v');
      version_ = Next(version_);
      slots_[number % (kSlots - 1)]->Merge({{key},
                                            value,
                                            version_,
                                            deletes ? ValueType::kTombstone : ValueType::kString,
                                            !deletes && number % 7 == 0 ? 5000 : 0});
      deletes ? void(model_.erase(number)) : void(model_[number] = version_);
      if (store_->HasWork()) store_->Work();
    }
  }

  // Returns whether the slots were adopted.
  bool Restart(
      absl::FunctionRef<void(KeptSlot&)> change = [](KeptSlot&) {},
      uint64_t cluster = kKeepersCluster) {
    std::vector<KeptSlot> described;
    for (const auto& slot : slots_) change(described.emplace_back(slot->Describe(kNoSlot)));
    KeptPages kept = store_->Leave("notes");
    slots_.clear();
    store_.reset();
    pool_.reset();
    kept.pages = Pages::OfFile(dup(kept.pages->file()), kept.pages->Capacity());
    EXPECT_EQ(std::string_view(kept.pages->Base() + kept.notes_at, kept.notes_bytes), "notes");
    Begin(kept);
    store_->SetCluster(cluster);
    std::vector<const KeptSlot*> list;
    list.reserve(described.size());
    for (const KeptSlot& slot : described) list.push_back(&slot);
    slots_ = store_->Adopt(list);
    return !slots_.empty();
  }

  void ExpectTheModel() {
    for (uint64_t number = 0; number < 30'000; ++number) {
      const auto found = slots_[number % (kSlots - 1)]->Find({std::to_string(number)});
      const auto expected = model_.find(number);
      ASSERT_EQ(found && !found->IsTombstone() ? found->version : Version{},
                expected == model_.end() ? Version{} : expected->second);
    }
    EXPECT_EQ(store_->RecordCount(), model_.size());
  }

  void ExpectItToGoOnAndFreeEverything() {
    ExpectTheModel();
    Churn(60'000);
    ExpectTheModel();
    slots_.clear();
    EXPECT_EQ(pool_->Used(), 0);
  }

  std::mt19937_64 random_{1};
  Version version_{};
  std::map<uint64_t, Version> model_;
  std::optional<MemoryPool> pool_;
  std::optional<Store> store_;
  std::vector<std::unique_ptr<SlotStore>> slots_;
};

TEST_F(AKeptStore, IsAsItWas) {
  slots_[0]->KeepTombstones(true);
  const CollectionId id{'i', 'd'};
  slots_[1]->review_list().Add(id);
  Churn(100'000);
  const auto figures = [&] {
    return std::tuple(store_->LiveBytes(), slots_[0]->TombstoneBytes(), slots_[0]->Digest(),
                      slots_[1]->KeyValueBytes(), slots_[1]->ExpiringRecordCount(),
                      slots_[2]->IndexSize());
  };
  const auto before = figures();
  const size_t used = pool_->Used();
  ASSERT_TRUE(Restart());
  ASSERT_TRUE(Restart());
  EXPECT_EQ(figures(), before);
  EXPECT_LE(pool_->Used(), used);
  EXPECT_GE(pool_->Used(), store_->LiveBytes());
  EXPECT_TRUE(slots_[1]->MayHaveExpired(5000));
  EXPECT_EQ(slots_[1]->review_list().FirstFrom({}), id);
  ExpectItToGoOnAndFreeEverything();
}

TEST_F(AKeptStore, RebuildsAnIndexOfAnotherLayoutWithoutTheRecordsThatDiedUnderAPin) {
  Churn(50'000);
  GatherList list;
  LogCursor cursor{};
  slots_[0]->Export(cursor, kMiB, {}, list);
  store_->PinRecords({&list, 1});
  Churn(20'000);
  ASSERT_TRUE(Restart([](KeptSlot& slot) {
    slot.index = {SlotIndex::kLayout + 1, slot.index.size};
  }));
  ExpectItToGoOnAndFreeEverything();
}

TEST_F(AKeptStore, RebuildsAnIndexOfAnotherHash) {
  Churn(50'000);
  ASSERT_TRUE(Restart([](KeptSlot&) {}, kKeepersCluster + 1));
  ExpectItToGoOnAndFreeEverything();
}

TEST_F(AKeptStore, IsFreedIfItsBlocksOverlap) {
  Churn(10'000);
  EXPECT_FALSE(Restart([](KeptSlot& slot) {
    if (!slot.log.segments.empty()) slot.log.segments[0].extent.offset = 16;
  }));
  EXPECT_EQ(pool_->Used(), 0);
}

// If this fails, an earlier version's tables no longer work: raise SlotIndex::kLayout, and put the
// new sum here.
TEST_F(AKeptStore, HasTablesOfTheLayoutThatItNames) {
  slots_[0]->Expect(3000);
  for (int number = 0; number < 3000; ++number) {
    slots_[0]->Merge({{std::to_string(number)}, "value", Version{1}});
  }
  const KeptSlot slot = slots_[0]->Describe(kNoSlot);
  const KeptPages kept = store_->Leave("");
  std::string cells;
  for (const IndexTable::Kept& table : slot.index.tables) {
    cells.append(kept.pages->Base() + table.extent.offset, table.extent.bytes);
  }
  EXPECT_EQ(std::pair(SlotIndex::kLayout, DigestOf(cells)),
            std::pair(1U, uint64_t{14666637477868059969U}));
}

TEST(SharedPages, AreTheirUsersAloneAndGoBackToTheKernel) {
  const std::shared_ptr<Pages> pages = Pages::Shared(8 * kMiB);
  std::memset(pages->Base(), 1, 8 * kMiB);
  pages->GiveBack(2 * kMiB, 8 * kMiB);
  struct stat status {};
  ASSERT_EQ(fstat(pages->file(), &status), 0);
  EXPECT_EQ(status.st_mode & 0777, 0600);
  EXPECT_EQ(status.st_blocks * 512, 2 * kMiB);
}

}  // namespace
}  // namespace gimbal
