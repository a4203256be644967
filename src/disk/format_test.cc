// Files of format 1, and of later formats than this program's. The bytes are spelled out, so that
// they do not follow a change of the structs.

#include <gmock/gmock.h>

#include "disk/checked_frame.h"
#include "disk/loader.h"
#include "disk/memory_folder.h"
#include "disk/shard_disk_testing.h"
#include "wire/codec.h"

namespace gimbal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

template <typename... Values>
std::string Bytes(const Values&... values) {
  std::string bytes;
  (Encode(values, bytes), ...);
  return bytes;
}

constexpr Version At(uint32_t epoch, uint64_t sequence) {
  return Version{static_cast<uint64_t>(StartOf(Epoch{epoch})) + sequence};
}

std::string RecordAt(Version version) {
  std::string run;
  AppendRecord({{std::to_string(SequenceOf(version))}, "value", version}, run);
  return run;
}

// Every item is of copy 7 of slot 0.
class Format1 : public testing::Test {
 protected:
  static constexpr uint64_t kPart = ~uint64_t{0};
  static constexpr uint64_t kTail = kPart - 1;
  static constexpr uint64_t kExpectedSlots = kPart - 2;
  static constexpr uint64_t kOldThrough = kPart - 3;
  static constexpr uint64_t kRestsOn = kPart - 4;
  static constexpr uint64_t kGrown = kPart - 5;
  static constexpr uint64_t kTorn = kPart - 6;
  static constexpr uint64_t kHasParts = uint64_t{1} << 62;
  static constexpr CopyName kCopy{0, 7};

  static std::string Started(Version since) {
    return Bytes(uint8_t{0}, kCopy, EpochOf(since), since, since, uint32_t{0}, false);
  }
  static std::string Applied(Version version) {
    return Bytes(uint8_t{2}, kCopy, version, RecordAt(version));
  }
  static std::string Advanced(Epoch installed, Version through) {
    return Bytes(uint8_t{3}, kCopy, installed, through);
  }
  static std::string Closed(uint64_t copies, const std::vector<Version>& pending,
                            const std::vector<CopyName>& names = {}) {
    std::string bytes =
        Bytes(uint8_t{5}, std::vector{ServerId{9}}, copies, static_cast<uint32_t>(pending.size()));
    for (const Version version : pending) {
      bytes += Bytes(kCopy.id, kCopy.slot, version, RecordAt(version));
    }
    return bytes + Bytes(names);
  }

  void AddBlock(const std::string& items) {
    const uint64_t run = 5;
    const std::string payload =
        Bytes(std::string("s1"), uint16_t{0}, uint64_t{1}, position_, run, position_ == 0 ? 0 : run,
              uint64_t{0}, uint64_t{0}, WallMs{50}) +
        items;
    position_ += payload.size();
    folder_.files[LogFileName{"s1", 1, 0}.ToString()].bytes +=
        FrameHead(FileKind::kLog, payload, /*format=*/1) + payload;
  }

  Loaded Load() { return LoadFolder(folder_, {"s1"}, store_); }

  static std::vector<Version> PendingIn(const Loaded& loaded) {
    std::vector<Version> versions;
    for (const Entry& entry : loaded.copies.at(0)->pending) versions.push_back(entry.version);
    return versions;
  }

  MemoryPool pool_{64 * kMiB, MemoryPool::Backing::kHeap};
  Store store_{pool_};
  MemoryFolder folder_;
  uint64_t position_ = 0;
};

TEST_F(Format1, ACrashKeepsTheLastTail) {
  AddBlock(Started({}) + Advanced(Epoch{1}, {}) + Closed(kTail, {At(1, 1), At(1, 2)}));
  AddBlock(Applied(At(1, 1)));
  const Loaded loaded = Load();
  EXPECT_THAT(loaded.complaints, IsEmpty());
  EXPECT_THAT(loaded.heir_of, IsEmpty());
  EXPECT_THAT(PendingIn(loaded), ElementsAre(At(1, 2)));
  EXPECT_TRUE(loaded.copies[0]->lacks_tail);
  EXPECT_EQ(store_.RecordCount(), 1);
}

TEST_F(Format1, ACleanStopHasExactlyItsPendingEntries) {
  AddBlock(Started({}) + Closed(kTail, {At(1, 1)}) + Closed(1, {}));
  EXPECT_THAT(PendingIn(Load()), IsEmpty());

  AddBlock(Closed(1, {At(1, 1), At(1, 2)}));
  const Loaded loaded = Load();
  EXPECT_THAT(loaded.heir_of, ElementsAre(ServerId{9}));
  EXPECT_THAT(PendingIn(loaded), ElementsAre(At(1, 1), At(1, 2)));
  EXPECT_FALSE(loaded.copies[0]->lacks_tail);
}

TEST_F(Format1, AServerThatNeverGotAMapLeavesTheFilesToTheOldProgram) {
  AddBlock(Started({}) + Closed(1, {}));
  SavingShard(pool_, folder_).Close();
  EXPECT_EQ(folder_.files.size(), 1);
  EXPECT_THAT(Load().heir_of, ElementsAre(ServerId{9}));
}

TEST_F(Format1, ACleanStopMayComeInPartsAfterItsNotes) {
  AddBlock(Started({}));
  AddBlock(Closed(kOldThrough, {}, {{0, 4}, {2, 1}}));
  AddBlock(Closed(kExpectedSlots, {}, {{10, 5}}));
  AddBlock(Closed(kPart, {At(1, 1)}));
  EXPECT_THAT(Load().heir_of, IsEmpty());

  AddBlock(Closed(kPart, {At(1, 2)}) + Closed(kHasParts + 1, {}));
  const Loaded loaded = Load();
  EXPECT_THAT(loaded.heir_of, ElementsAre(ServerId{9}));
  EXPECT_THAT(PendingIn(loaded), ElementsAre(At(1, 1), At(1, 2)));
}

// Epoch 2 has inherited the entry, so a member of epoch 1 may lack it.
TEST_F(Format1, AnInheritedEntryCommitsAtTheStartOfItsEpoch) {
  AddBlock(Started({}) + Advanced(Epoch{2}, At(1, 1)) + Closed(kTail, {At(1, 2)}) +
           Applied(At(1, 2)));
  const Loaded loaded = Load();
  EXPECT_EQ(loaded.copies.at(0)->through, At(2, 0));
  EXPECT_EQ(loaded.copies[0]->last_write, At(2, 0));
  EXPECT_EQ(loaded.copies[0]->horizon, Version{});
}

TEST_F(Format1, ASealedCopyThatCatchesUpDoesNotStartItsEpoch) {
  AddBlock(Started({}) + Advanced(Epoch{2}, At(1, 1)) + Closed(kTail, {At(1, 2)}) +
           Applied(At(1, 2)) + Advanced(Epoch{2}, At(1, 3)));
  EXPECT_EQ(Load().copies.at(0)->through, At(1, 3));
}

// The stream ends at 50.
TEST_F(Format1, OnlyOutcomesThatHadExpiredByItsEndAreLeftOut) {
  std::string records;
  for (const WallMs expires_at : {10, 70, 50}) {
    const std::string name = std::to_string(expires_at);
    AppendRecord({{name, KeySpace::kOnce}, "", At(1, 1), ValueType::kString, expires_at}, records);
    AppendRecord({{name}, "", At(1, 1), ValueType::kString, expires_at}, records);
  }
  AddBlock(Started({}) + Bytes(uint8_t{2}, kCopy, At(1, 1), records));
  const Loaded loaded = Load();
  const SlotStore& store = *loaded.copies.at(0)->records;
  EXPECT_EQ(store.RecordCount(), 3);
  EXPECT_EQ(store.IndexSize(), 4);
  EXPECT_TRUE(store.Find({"70", KeySpace::kOnce}));
}

TEST_F(Format1, AYoungCopyIsAnOrdinarySpan) {
  AddBlock(Started(At(1, 9)) +
           Closed(kRestsOn, {}, {kCopy, {1, static_cast<uint64_t>(At(1, 4)) + 1}}) +
           Advanced(Epoch{2}, At(1, 9)) + Applied(At(2, 1)));
  EXPECT_EQ(Load().copies.at(0)->since, At(1, 9));
  AddBlock(Closed(kGrown, {}, {kCopy}));
  const Loaded loaded = Load();
  EXPECT_THAT(loaded.complaints, IsEmpty());
  EXPECT_EQ(loaded.copies.at(0)->through, At(2, 1));
  EXPECT_EQ(loaded.copies[0]->as_of, 50);
}

// A copy of epoch 1 that was stopped cleanly reaches that epoch's end, but that recovery may have
// chosen another state to go on from.
TEST_F(Format1, NoEarlierCopyReachesOneOfAnUnfinishedRecovery) {
  AddBlock(Started(EndOf(Epoch{1})) + Advanced(Epoch{2}, EndOf(Epoch{1})));
  const Copy earlier{.installed = Epoch{1}};
  const Loaded loaded = Load();
  EXPECT_GT(loaded.copies.at(0)->since, earlier.Reach());
  EXPECT_EQ(loaded.copies[0]->through, loaded.copies[0]->since);
}

TEST_F(Format1, ATornSlotLoadsAndIsNamed) {
  AddBlock(Started({}) + Applied(At(1, 1)) + Closed(kTorn, {}, {{0, 2}}));
  const Loaded loaded = Load();
  EXPECT_EQ(store_.RecordCount(), 1);
  EXPECT_THAT(loaded.complaints, ElementsAre(testing::HasSubstr("half a transaction")));
  AddBlock(Closed(kTorn, {}, {{0, 1}}));
  EXPECT_THAT(Load().complaints, IsEmpty());
}

TEST_F(Format1, AStreamGoesOnInTodaysFormat) {
  AddBlock(Started({}) + Applied(At(1, 1)) + Closed(1, {}));
  {
    SavingShard shard(pool_, folder_);
    shard.Write(5, 6, 1);
    shard.Close();
  }
  ASSERT_EQ(folder_.files.size(), 2);
  const Loaded loaded = Load();
  EXPECT_THAT(loaded.complaints, IsEmpty());
  EXPECT_THAT(loaded.heir_of, ElementsAre(ServerId{1}, ServerId{9}));
  EXPECT_EQ(store_.RecordCount(), 2);
}

// A program of format 1 would take files of format 2 for damaged ones of its own, and replace them.
TEST(FileFormat, IsTooFarFromFormat1ForItsProgramsToTouch) { EXPECT_GT(OwnFileFormat(), 2); }

class LaterFormat : public testing::Test {
 protected:
  static constexpr uint8_t kUnknownKind = 100;

  // The unknown item is between two entries.
  Loaded LoadWithItem(uint8_t tag) {
    std::string payload = Bytes(BlockHead{.owner = {"s1"}, .stream = 1, .run = 1});
    EncodeItem(item::Image{.copy = {0, 7}}, payload);
    EncodeItem(item::Applied{{0, 7}, At(1, 1), RecordAt(At(1, 1))}, payload);
    payload += Bytes(tag, StreamOwner{"any tagged struct"});
    EncodeItem(item::Applied{{0, 7}, At(1, 2), RecordAt(At(1, 2))}, payload);
    folder_.files[LogFileName{"s1", 1, 0}.ToString()].bytes =
        FrameHead(FileKind::kLog, payload, OwnFileFormat() + 1) + payload;
    return LoadFolder(folder_, {"s1"}, store_);
  }

  MemoryPool pool_{64 * kMiB, MemoryPool::Backing::kHeap};
  Store store_{pool_};
  MemoryFolder folder_;
};

TEST_F(LaterFormat, AnItemThatSaysSoIsSkipped) {
  const Loaded loaded = LoadWithItem(kUnknownKind + kSkippableFlag);
  EXPECT_THAT(loaded.complaints, IsEmpty());
  EXPECT_EQ(store_.RecordCount(), 2);
}

TEST_F(LaterFormat, AnyOtherKeepsTheServerFromStarting) {
  EXPECT_THAT(LoadWithItem(kUnknownKind).refusal, testing::HasSubstr("a later version"));
}

}  // namespace
}  // namespace gimbal
