#include "store/slot_snapshots.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <string>

#include "store/store.h"

namespace gimbal {
namespace {

class SlotSnapshotsTest : public testing::Test {
 protected:
  using Outcome = SnapshotStep::Outcome;
  using Contents = std::map<std::pair<KeySpace, std::string>, std::string>;

  struct Reader {
    SnapshotCursor cursor;
    Contents read;
  };

  static constexpr size_t kBudget = size_t{64} << 20;

  // An empty value deletes the key.
  void Write(const std::string& key, const std::string& value, KeySpace space = KeySpace::kUser) {
    version_ = Next(version_);
    std::string run;
    const ValueType type = value.empty() ? ValueType::kTombstone : ValueType::kString;
    AppendRecord({{key, space}, value, version_, type}, run);
    ASSERT_TRUE(slot_->Apply(run));
    contents_.erase({space, key});
    if (!value.empty() && space != KeySpace::kOnce) contents_[{space, key}] = value;
  }

  void WriteAll(int keys, const std::string& value) {
    for (int key = 0; key < keys; ++key) Write(std::to_string(key), value);
  }

  SnapshotStep Ask(const SnapshotCursor& cursor) {
    return cursor.step == 0 ? snapshots_.Open(*slot_, cursor.reader, version_, now_)
                            : snapshots_.Continue(*slot_, cursor, now_);
  }

  Outcome Step(Reader& reader) {
    SnapshotStep step = Ask(reader.cursor);
    reader.cursor = {reader.cursor.reader, reader.cursor.step + 1, step.version};
    while (const std::optional<Record> record = TakeRecord(step.records)) {
      const Contents::key_type name(record->key.space, record->key.bytes);
      EXPECT_TRUE(reader.read.emplace(name, record->value).second) << name.second;
    }
    return step.outcome;
  }

  MemoryPool pool_{kBudget, MemoryPool::Backing::kHeap};
  Store store_{pool_};
  SlotSnapshots& snapshots_ = store_.snapshots();
  std::unique_ptr<SlotStore> slot_ = store_.Create();
  Version version_{};
  Instant now_;
  Contents contents_;
};

TEST_F(SlotSnapshotsTest, ReadersSeeTheVersionsAtWhichTheyBegan) {
  std::mt19937 random(1);
  const auto write_some = [&](int count) {
    for (int i = 0; i < count; ++i) {
      const size_t bytes = random() % 200 == 0 ? 50'000 : random() % 3 * 20;
      Write(std::to_string(random() % 2000), std::string(bytes, static_cast<char>(random())),
            static_cast<KeySpace>(random() % 3));
    }
    while (store_.HasWork()) store_.Work();
  };
  write_some(10'000);
  std::array<Reader, 3> readers{{{{.reader = 1}}, {{.reader = 2}}, {{.reader = 3}}}};
  std::array<Contents, 3> expected;
  for (int finished = 0; finished < 20;) {
    const size_t i = random() % readers.size();
    if (readers[i].cursor.step == 0) expected[i] = contents_;
    // As when a reply is lost, or a command is run again.
    if (random() % 4 == 0) Ask(readers[i].cursor);
    if (readers[i].cursor.step > 0) write_some(30);
    const Outcome outcome = Step(readers[i]);
    write_some(30);
    slot_->KeepTombstones(random() % 20 == 0);
    if (outcome == Outcome::kMore) continue;
    ASSERT_EQ(outcome, Outcome::kLast);
    ASSERT_TRUE(readers[i].read == expected[i]);
    EXPECT_EQ(Step(readers[i]), Outcome::kGone);
    readers[i] = {{.reader = readers[i].cursor.reader}};
    ++finished;
  }
}

TEST_F(SlotSnapshotsTest, AReaderThatKeepsUpWithHeavyWritesNeedsLittleMemory) {
  WriteAll(50'000, std::string(1000, 'a'));
  const Contents expected = contents_;
  Reader reader;
  for (int key = 0; Step(reader) == Outcome::kMore;) {
    for (int i = 0; i < 900; ++i) Write(std::to_string(key++ % 50'000), std::string(1000, 'b'));
    ASSERT_LT(pool_.SnapshotBytes(), size_t{2} << 20);
  }
  EXPECT_TRUE(reader.read == expected);
}

TEST_F(SlotSnapshotsTest, OneThatFallsBehindEndsWithinTheBudget) {
  WriteAll(50'000, std::string(1000, 'a'));
  Reader reader;
  ASSERT_EQ(Step(reader), Outcome::kMore);
  for (int key = 0; key < 50'000; ++key) {
    Write(std::to_string(key), std::string(1000, 'b'));
    ASSERT_LE(pool_.Used() + pool_.SnapshotBytes(), kBudget);
  }
  EXPECT_EQ(pool_.SnapshotBytes(), 0);
  EXPECT_EQ(Step(reader), Outcome::kNoRoom);
}

TEST_F(SlotSnapshotsTest, OneThatIsAbandonedGivesItsMemoryBack) {
  WriteAll(1000, "a");
  Reader reader;
  ASSERT_EQ(Step(reader), Outcome::kMore);
  WriteAll(1000, "b");
  ASSERT_GT(pool_.SnapshotBytes(), 0);
  snapshots_.Tick(now_ + 11min);
  EXPECT_EQ(pool_.SnapshotBytes(), 0);
  EXPECT_EQ(Step(reader), Outcome::kGone);
}

TEST_F(SlotSnapshotsTest, OneEndsWithItsCopy) {
  WriteAll(1000, "a");
  Reader reader;
  ASSERT_EQ(Step(reader), Outcome::kMore);
  WriteAll(1000, "b");
  store_.Discard(std::exchange(slot_, store_.Create()));
  EXPECT_EQ(pool_.SnapshotBytes(), 0);
  EXPECT_EQ(Step(reader), Outcome::kGone);
}

TEST_F(SlotSnapshotsTest, AFirstStepThatComesLateMixesNoVersions) {
  WriteAll(1000, "a");
  Reader reader;
  ASSERT_EQ(Step(reader), Outcome::kMore);
  WriteAll(1000, "b");
  Ask({});
  EXPECT_EQ(Step(reader), Outcome::kGone);
}

}  // namespace
}  // namespace gimbal
