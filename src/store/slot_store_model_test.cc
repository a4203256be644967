// Random operations on slots, against a map of what they should hold.

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "store/store_testing.h"

namespace gimbal {
namespace {

using Name = std::pair<KeySpace, std::string>;
using Contents = std::map<Name, std::string>;  // Encoded records.

Name NameOf(const Key& key) { return {key.space, std::string(key.bytes)}; }

Record Decode(std::string_view bytes) { return TakeRecord(bytes).value(); }

// One slot, what it should hold, and an export that is always under way.
class ModelledSlot {
 public:
  ModelledSlot(Store& store, std::mt19937_64& random, uint64_t keys, uint32_t hash_max = UINT32_MAX)
      : store_(store), slot_(store.Create()), random_(random), keys_(keys) {
    for (uint64_t number = 0; names_.size() < keys; ++number) {
      std::string name = std::to_string(number);
      if (slot_->IndexHashOf({name}) <= hash_max) names_.push_back(std::move(name));
    }
  }

  void Step(bool shrinking) {
    const uint64_t dice = random_() % 1000;
    if (dice < 500) {
      const std::string record = RandomRecord(shrinking);
      slot_->Merge(Decode(record));
      MergeIntoModel(record);
    } else if (dice < 540) {
      MergeRandomRun(shrinking);
    } else if (dice < 600) {
      const Name name = RandomName();
      slot_->Erase({name.second, name.first});
      model_.erase(name);
    } else if (dice < 601) {
      ToggleTombstones();
    } else if (dice < 603) {
      slot_->Expect(random_() % (2 * keys_));
    } else if (dice < 620) {
      ExportSome();
    } else if (dice < 621) {
      slot_->EndRestoring();
    } else {
      CheckFind(RandomName());
    }
  }

  void CheckAll(Store& store) {
    CheckScan();
    CheckExpiry();
    const std::unique_ptr<SlotStore> copy = store.Create();
    size_t key_value_bytes = 0;
    for (const auto& [name, bytes] : model_) {
      CheckFind(name);
      const Record record = Decode(bytes);
      copy->Merge(record);
      if (IsUsers(record)) key_value_bytes += record.key.bytes.size() + record.value.size();
    }
    EXPECT_EQ(slot_->KeyValueBytes(), key_value_bytes);
    EXPECT_EQ(slot_->Digest(), copy->Digest());
  }

  size_t RecordCount() const { return slot_->RecordCount(); }
  int Sweeps() const { return sweeps_; }

 private:
  Name RandomName() {
    return {random_() % 8 == 0 ? KeySpace::kOnce : KeySpace::kUser, names_[random_() % keys_]};
  }

  std::string RandomRecord(bool shrinking) {
    const Name name = RandomName();
    const bool deletes = random_() % 20 < (shrinking ? 19U : 2U);
    const size_t size_max = random_() % 2000 == 0 ? 100'000 : random_() % 2 == 0 ? 10 : 400;
    const std::string value(deletes ? 0 : random_() % size_max, static_cast<char>(random_()));
    const bool expires = !deletes && random_() % 10 == 0;
    return Encoded({.key = {name.second, name.first},
                    .value = value,
                    .version = Version{++clock_ + random_() % 50},
                    .type = deletes ? ValueType::kTombstone : ValueType::kString,
                    .expires_at = expires ? static_cast<WallMs>(1 + random_() % 100) : 0});
  }

  void MergeIntoModel(const std::string& bytes) {
    const Record record = Decode(bytes);
    const auto old = model_.find(NameOf(record.key));
    if (old != model_.end() && Decode(old->second).version >= record.version) return;
    model_[NameOf(record.key)] = bytes;
    changed_.insert(NameOf(record.key));
    if (record.IsTombstone() && !keeps_tombstones_) model_.erase(NameOf(record.key));
  }

  void MergeRandomRun(bool shrinking) {
    std::string run;
    for (uint64_t left = random_() % 50; left > 0; --left) {
      const std::string record = RandomRecord(shrinking);
      MergeIntoModel(record);
      run += record;
    }
    // Only a sweep that has not begun can bear records being written over.
    if (cursor_ == LogCursor{} && run.size() % 2 == 0) return slot_->Restore(run);
    BulkRun surveyed;
    // The relay may not know the slot's secret yet.
    ASSERT_TRUE(surveyed.Survey(run, {.low = random_() % 2}));
    const bool lent = random_() % 2 == 0 && store_.Lend(surveyed);
    store_.Work();
    surveyed.FillBlocks();
    slot_->MergeBulk(surveyed);
    if (lent) store_.EndLoan(surveyed);
  }

  void ToggleTombstones() {
    keeps_tombstones_ = !keeps_tombstones_;
    slot_->KeepTombstones(keeps_tombstones_);
    std::erase_if(model_, [](const auto& entry) { return Decode(entry.second).IsTombstone(); });
  }

  void ExportSome() {
    GatherList list;
    const bool done = slot_->Export(cursor_, random_() % (20 * keys_ + 300), {newer_than_}, list);
    std::string out;
    list.AppendTo(out);
    std::string_view run = out;
    while (const auto record = TakeRecord(run)) {
      ASSERT_EQ(Encoded(*record), model_.at(NameOf(record->key)));
      ASSERT_GT(record->version, newer_than_);
      exported_[NameOf(record->key)] = Encoded(*record);
    }
    ASSERT_TRUE(run.empty());
    if (!done) return;
    for (const auto& [name, bytes] : model_) {
      if (by_hash_ && changed_.contains(name)) continue;
      ASSERT_TRUE(Decode(bytes).version <= newer_than_ || exported_[name] == bytes);
    }
    exported_.clear();
    changed_.clear();
    by_hash_ = random_() % 2 == 0;
    cursor_ = by_hash_ ? slot_->StartOfSweepByHash() : LogCursor{};
    newer_than_ = Version{++sweeps_ % 2 == 0 ? 0 : random_() % clock_};
  }

  void CheckFind(const Name& name) {
    const auto found = slot_->Find({name.second, name.first});
    const auto expected = model_.find(name);
    ASSERT_EQ(found ? Encoded(*found) : "", expected != model_.end() ? expected->second : "");
  }

  void CheckScan() {
    Contents seen;
    uint64_t last_hash = 0;
    for (std::optional<uint32_t> from = 0; from;) {
      from = slot_->Scan(*from, random_() % 40, [&](const Record& record) {
        const uint32_t hash = slot_->IndexHashOf(record.key);
        EXPECT_LE(std::exchange(last_hash, hash), hash);
        EXPECT_TRUE(seen.emplace(NameOf(record.key), Encoded(record)).second);
      });
    }
    Contents expected = model_;
    std::erase_if(expected, [](const auto& entry) { return !IsUsers(Decode(entry.second)); });
    EXPECT_TRUE(seen == expected);
    EXPECT_EQ(slot_->RecordCount(), expected.size());
    std::erase_if(expected, [](const auto& entry) { return Decode(entry.second).expires_at == 0; });
    EXPECT_EQ(slot_->ExpiringRecordCount(), expected.size());
  }

  void CheckExpiry() {
    const auto now = static_cast<WallMs>(random_() % 100);
    while (slot_->MayHaveExpired(now)) {
      std::vector<Name> expired;
      slot_->VisitExpired(now, [&](const Record& record) {
        EXPECT_TRUE(record.ExpiredAt(now));
        expired.push_back(NameOf(record.key));
      });
      for (const Name& name : expired) {
        slot_->Erase({name.second, name.first});
        EXPECT_EQ(model_.erase(name), 1U);
      }
    }
    for (const auto& [name, bytes] : model_) ASSERT_FALSE(Decode(bytes).ExpiredAt(now));
  }

  Store& store_;
  std::unique_ptr<SlotStore> slot_;
  std::mt19937_64& random_;
  uint64_t keys_;
  std::vector<std::string> names_;
  Contents model_;
  uint64_t clock_ = 1;
  bool keeps_tombstones_ = false;
  LogCursor cursor_{};
  Version newer_than_{};
  bool by_hash_ = false;
  Contents exported_;
  std::set<Name> changed_;  // Since the sweep began.
  int sweeps_ = 0;
};

// The parameter is the budget: one that is always short, and one that never is.
class RandomOperations : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Budgets, RandomOperations, testing::Values(256 * kKiB, 256 * kMiB));

TEST_P(RandomOperations, MatchAModel) {
  MemoryPool pool(GetParam(), MemoryPool::Backing::kMapped);
  Store store(pool);
  std::mt19937_64 random(GetParam());
  std::vector<ModelledSlot> slots;
  for (const uint64_t keys : {3, 40, 600, 8000}) slots.emplace_back(store, random, keys);
  slots.emplace_back(store, random, 8000, /*hash_max=*/UINT32_MAX / 100);
  for (int phase = 0; phase < 12 && !HasFailure(); ++phase) {
    for (int step = 0; step < 5000 && !HasFailure(); ++step) {
      for (ModelledSlot& slot : slots) slot.Step(/*shrinking=*/phase % 6 >= 2);
      if (random() % 4 == 0) store.Work();
    }
    size_t records = 0;
    for (ModelledSlot& slot : slots) {
      slot.CheckAll(store);
      records += slot.RecordCount();
    }
    EXPECT_EQ(store.RecordCount(), records);
    Settle(store);
  }
  for (const ModelledSlot& slot : slots) EXPECT_GT(slot.Sweeps(), 10);
  slots.clear();
  Settle(store);
  EXPECT_EQ(pool.Used(), 0U);
}

}  // namespace
}  // namespace gimbal
