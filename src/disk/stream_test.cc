// A stream as a shard writes it, and what any damage to its files can make of it.

#include <gmock/gmock.h>

#include <map>

#include "disk/checked_frame.h"
#include "disk/loader.h"
#include "disk/memory_folder.h"
#include "disk/saver.h"
#include "disk/scribe.h"
#include "tablet/log/backup.h"

namespace gimbal {
namespace {

using State = std::map<std::string, std::string>;

struct Surroundings final : Clock, Outbox, TabletEvents {
  Instant Now() const override { return now; }
  WallMs WallNow() const override { return wall + now.time_since_epoch() / 1ms; }
  void Send(NodeId, const Message&) override {}
  void OnCommitted(Slot, Version, ProvenCommit) override {}
  void OnKeyPulled(Slot, uint64_t) override {}
  void OnChanged(SlotRange) override {}
  void OnNews() override {}

  Instant now;
  WallMs wall = 1;
};

State StateOf(const Copy& copy) {
  State state;
  copy.records->Scan(0, SIZE_MAX,
                     [&](const Record& record) { state.emplace(record.key.bytes, record.value); });
  return state;
}

class StreamTest : public testing::Test {
 protected:
  static constexpr Slot kSlots = 4;
  static constexpr DiskLimits kLimits{.block_bytes = 200, .backlog_bytes = 4000, .slack_bytes = 0};

  StreamTest() {
    slots_.SetWatcher(&saver_);
    for (Slot slot = 0; slot < kSlots; ++slot) {
      slots_.StartCopy(slot, Version{});
      history_[slot][Version{}];
    }
  }

  // Sets or deletes one of a few keys.
  void Write() {
    const auto number = static_cast<uint64_t>(Next(version_));
    Write(std::to_string(number * 7 % 9), number % 5 == 0 ? "" : std::to_string(number));
  }

  // An empty value deletes the key.
  void Write(const std::string& key, const std::string& value) {
    version_ = Next(version_);
    const auto number = static_cast<uint64_t>(version_);
    Entry entry{static_cast<Slot>(number % kSlots), version_};
    AppendRecord(
        {{key}, value, version_, value.empty() ? ValueType::kTombstone : ValueType::kString},
        entry.records);
    Copy& copy = *slots_[entry.slot].copy;
    copy.Apply(entry, around_);
    copy.through = version_;
    history_[entry.slot][version_] = StateOf(copy);
  }

  void Run(int writes, bool disk_runs = true) {
    for (int i = 0; i < writes; ++i) {
      Write();
      around_.now += 100ms;
      if (stream_.Poll(around_.now)) saver_.OnBlocksLost();
      saver_.Allow(1000);
      if (saver_.HasWork()) saver_.Work();
      if (i % 3 == 0 || i + 1 == writes) stream_.Flush();
      if (disk_runs) scribe_.WriteQueued();
    }
  }

  // Every copy that loads must be a state that it once had. Returns how many are the latest.
  size_t CountLatest(MemoryFolder folder, std::vector<std::string>* complaints = nullptr) {
    const Loaded loaded = LoadFolder(folder, {"s1"}, store_);
    if (complaints != nullptr) *complaints = loaded.complaints;
    size_t latest = 0;
    for (const auto& copy : loaded.copies) {
      EXPECT_EQ(StateOf(*copy), history_[copy->slot].at(copy->through));
      latest += copy->through == history_[copy->slot].rbegin()->first ? 1 : 0;
    }
    return latest;
  }

  size_t FolderBytes() const {
    size_t bytes = 0;
    for (const auto& [name, file] : folder_.files) bytes += file.bytes.size();
    return bytes;
  }

  Surroundings around_;
  MemoryPool pool_{size_t{1} << 30, MemoryPool::Backing::kHeap};
  Store store_{pool_};
  ClusterMap map_;
  Context context_{{ServerId{1}}, around_, around_, pool_, store_, map_, around_};
  SlotTable slots_{context_};
  MemoryFolder folder_;
  BlockQueue queue_;
  Scribe::RoomsFound rooms_found_;
  Scribe scribe_{folder_, queue_, rooms_found_, 600};
  Replicas replicas_{context_, slots_};
  StreamWriter stream_{context_, replicas_, queue_, kLimits, {.owner = {"s1"}}};
  Bases bases_{context_, slots_, stream_};
  Saver saver_{context_, slots_, stream_, bases_, kLimits, {}};
  Version version_{};
  std::map<Slot, std::map<Version, State>> history_;
};

TEST_F(StreamTest, StaysShortAndWholeUnderEndlessWrites) {
  for (int round = 0; round < 300; ++round) {
    Run(7);
    ASSERT_EQ(CountLatest(folder_), kSlots);
    ASSERT_LT(FolderBytes(), 6000);
  }
}

TEST_F(StreamTest, AStreamThatEndsJustAfterACopyStartedGivesItAnEpoch) {
  slots_.StartCopy(kSlots, StartOf(Epoch{4}));
  bases_.OnReply(NodeId{}, {{{.point = {{kSlots, kSlots}, StartOf(Epoch{4})}}}});
  stream_.Flush();
  scribe_.WriteQueued();
  const Loaded loaded = LoadFolder(folder_, {"s1"}, store_);
  ASSERT_EQ(loaded.copies.back()->slot, kSlots);
  EXPECT_EQ(loaded.copies.back()->installed, Epoch{4});
}

// The other shards would try to catch up without looking, and so take each bit of room.
TEST_F(StreamTest, AFailingShardWithNoCopiesFindsNoRoomForTheOthers) {
  for (Slot slot = 0; slot < kSlots; ++slot) {
    Copy newest{.older = std::move(slots_[slot].copy)};
    slots_.FreeOlderThan(newest);
  }
  const auto trouble_with = [&](size_t capacity) {
    folder_.capacity = capacity;
    for (int turn = 0; turn < 6; ++turn) {
      around_.now += 2s;
      if (stream_.Poll(around_.now)) saver_.OnBlocksLost();
      stream_.RetryIfFailing();
      stream_.Flush();
      scribe_.WriteQueued();
    }
    return stream_.Trouble(around_.now);
  };
  EXPECT_NE(trouble_with(0), "");
  EXPECT_EQ(rooms_found_, 0);
  EXPECT_EQ(trouble_with(kMiB), "");
}

TEST_F(StreamTest, ASlotThatIsSweptAgainLoadsWithoutTwiceItsMemory) {
  constexpr size_t kValues = 40;
  Entry entry{0, Next(version_)};
  for (size_t i = 0; i < kValues; ++i) {
    AppendRecord({{std::to_string(i)}, std::string(kMiB, 'v'), entry.version}, entry.records);
  }
  stream_.Flush();
  scribe_.WriteQueued();
  const BlockHead end = LoadFolder(folder_, {"s1"}, store_).end;
  StreamWriter stream{context_, replicas_, queue_, {.backlog_bytes = 1024 * kMiB}, end};
  for (int image = 0; image < 2; ++image) {
    stream.Add(item::Image{.copy = {0, 99}, .swept = true});
    stream.Add(item::Swept{false, entry.records});
    stream.Flush();
    stream.Add(item::Swept{true, ""});
  }
  stream.Flush();
  scribe_.WriteQueued();
  MemoryPool pool{kValues * kMiB * 5 / 4, MemoryPool::Backing::kHeap};
  Store store{pool};
  const Loaded loaded = LoadFolder(folder_, {"s1"}, store);
  ASSERT_TRUE(loaded.fits);
  EXPECT_THAT(loaded.complaints, testing::IsEmpty());
  EXPECT_EQ(loaded.copies.back()->records->RecordCount(), kValues);

  MemoryPool small_pool{kValues * kMiB / 4, MemoryPool::Backing::kHeap};
  Store small_store{small_pool};
  EXPECT_FALSE(LoadFolder(folder_, {"s1"}, small_store).fits);
}

TEST_F(StreamTest, AnyAmountOfPendingEntriesIsSavedInFramesOfBoundedSize) {
  constexpr size_t kTails = 40;
  constexpr size_t kEntriesEach = 10;
  Run(20);
  item::Closed closed{.incarnations = {ServerId{1}}, .copies = kSlots + kTails};
  std::vector<Item> items;
  for (Slot slot = kSlots; slot < kSlots + kTails; ++slot) {
    item::Tail tail{{slot, slots_.StartCopy(slot, Version{}).id}};
    while (tail.entries.size() < kEntriesEach) {
      tail.entries.push_back({slot, version_ = Next(version_)});
      AppendRecord({{"pending"}, "value", version_}, tail.entries.back().records);
    }
    closed.with_tails.push_back(tail.copy);
    items.emplace_back(tail);
  }
  items.emplace_back(closed);
  stream_.AddAll(items);
  ASSERT_GT(stream_.Backlog(), 3 * kLimits.backlog_bytes);
  stream_.Flush();
  scribe_.WriteQueued();
  for (const auto& [name, file] : folder_.files) {
    for (std::string_view rest = file.bytes; !rest.empty();) {
      const size_t size = CheckFrame(FileKind::kLog, rest).size;
      ASSERT_LT(size, 1000);
      rest.remove_prefix(size);
    }
  }
  const Loaded loaded = LoadFolder(folder_, {"s1"}, store_);
  EXPECT_EQ(loaded.heir_of, closed.incarnations);
  size_t pending = 0;
  for (const auto& copy : loaded.copies) pending += copy->pending.size();
  EXPECT_EQ(pending, kTails * kEntriesEach);

  folder_.files.erase(std::prev(folder_.files.end(), 2));
  EXPECT_THAT(LoadFolder(folder_, {"s1"}, store_).heir_of, testing::IsEmpty());
}

TEST(CheckedFrame, OneThatAnEarlierProgramWroteTooLongIsSound) {
  std::string bytes(kFrameHeadBytes + kFramePayloadMax + 1, 'x');
  const std::string_view payload = std::string_view(bytes).substr(kFrameHeadBytes);
  bytes.replace(0, kFrameHeadBytes, FrameHead(FileKind::kLog, payload));
  EXPECT_EQ(CheckFrame(FileKind::kLog, bytes).verdict, CheckedFrame::Verdict::kSound);
}

TEST_F(StreamTest, AFoldedCopyIsSavedWithTheCommitPointOfItsRecords) {
  const TabletRef tablet{{0, 0}, Epoch{3}};
  const Nodes members{{ServerId{2}}, context_.self, {ServerId{3}}};
  Run(20);
  const Version away_since = slots_[0].copy->through;
  Backup backup(context_, slots_, {tablet, members, {{tablet.slots, Epoch{2}, StartOf(Epoch{2})}}});
  Entry entry{0, Next(StartOf(tablet.epoch))};
  AppendRecord({{"rewritten"}, "value", entry.version}, entry.records);
  backup.OnAppend({.tablet = tablet,
                   .commit = entry.version,
                   .previous = StartOf(tablet.epoch),
                   .entries = {{entry.slot, entry.version, entry.records}}});
  backup.Flush();
  ASSERT_EQ(backup.commit(), entry.version);
  slots_[0].copy->Extend(away_since);
  ASSERT_TRUE(slots_.FoldIntoOlder(0, /*is_the_only_way=*/false));
  stream_.Flush();
  scribe_.WriteQueued();

  const Loaded loaded = LoadFolder(folder_, {"s1"}, store_);
  const auto copy = std::ranges::find(loaded.copies, 0, [](const auto& any) { return any->slot; });
  ASSERT_TRUE(StateOf(**copy).contains("rewritten"));
  EXPECT_EQ((*copy)->through, entry.version);
}

// The older copy's image is from before the disk fell behind, and the newer copy's from after.
TEST_F(StreamTest, AFoldIntoACopyThatIsBehindLosesNoSavedWrite) {
  Run(2000, /*disk_runs=*/false);
  scribe_.WriteQueued();
  stream_.Poll(around_.now);
  const Version since = slots_[0].copy->through;
  Copy& newer = slots_.StartCopy(0, since);
  bases_.OnReply(NodeId{}, {{{.point = {{0, 0}, since}}}});
  Entry entry{0, Next(version_)};
  AppendRecord({{"saved"}, "value", entry.version}, entry.records);
  newer.Apply(entry, around_);
  newer.through = entry.version;
  ASSERT_TRUE(slots_.FoldIntoOlder(0, /*is_the_only_way=*/false));
  const auto count_copies = [&](bool with_the_write) {
    stream_.Flush();
    scribe_.WriteQueued();
    return std::ranges::count_if(LoadFolder(folder_, {"s1"}, store_).copies, [&](const auto& copy) {
      return copy->slot == 0 && StateOf(*copy).contains("saved") == with_the_write;
    });
  };
  EXPECT_EQ(count_copies(true), 1);

  saver_.Allow(kMiB);
  while (!saver_.IsExact()) saver_.Work();
  EXPECT_EQ(count_copies(true), 1);
  EXPECT_EQ(count_copies(false), 0);
}

TEST_F(StreamTest, AProvisionalCopyIsLeftOutOfALoadAndOfTheNextCleanStop) {
  slots_.StartCopy(kSlots, StartOf(Epoch{4}));
  stream_.Flush();
  scribe_.WriteQueued();
  const Loaded crashed = LoadFolder(folder_, {"s1"}, store_);
  EXPECT_EQ(crashed.copies.size(), kSlots);

  Context next_context = context_;
  next_context.self = {ServerId{100}};
  StreamWriter next{next_context, replicas_, queue_, kLimits, crashed.end};
  next.Add(item::Closed{.incarnations = {ServerId{100}}, .copies = kSlots});
  next.Flush();
  scribe_.WriteQueued();
  EXPECT_THAT(LoadFolder(folder_, {"s1"}, store_).heir_of, testing::SizeIs(1));
}

TEST_F(StreamTest, ALoadedCopyHasEveryTombstoneAfterItsHorizon) {
  for (int round = 0; round < 100; ++round) {
    Run(7);
    for (const auto& copy : LoadFolder(folder_, {"s1"}, store_).copies) {
      const auto& states = history_[copy->slot];
      ASSERT_NE(copy->horizon, Version{});
      // Each write takes 100 ms.
      ASSERT_LE(static_cast<uint64_t>(copy->horizon), std::max<int64_t>(7 * round - 50, 1));
      for (auto state = std::prev(states.upper_bound(copy->horizon)); state != states.end();
           ++state) {
        for (const auto& [key, value] : state->second) ASSERT_TRUE(copy->Find({key})) << key;
      }
    }
  }
}

TEST_F(StreamTest, AnyFlippedByteIsNamedAndInventsNothing) {
  Run(200);
  ASSERT_GT(folder_.files.size(), 1);
  for (const auto& [name, file] : folder_.files) {
    for (size_t at = 0; at < file.bytes.size(); ++at) {
      MemoryFolder damaged = folder_;
      damaged.files[name].bytes[at] ^= static_cast<char>(1 << at % 8);
      std::vector<std::string> complaints;
      CountLatest(damaged, &complaints);
      ASSERT_THAT(complaints, testing::Contains(testing::HasSubstr(name))) << at;
    }
  }
}

TEST_F(StreamTest, AnyShortenedOrMissingFileInventsNothing) {
  Run(200);
  for (const auto& [name, file] : folder_.files) {
    MemoryFolder damaged = folder_;
    for (std::string& bytes = damaged.files[name].bytes; !bytes.empty(); bytes.pop_back()) {
      CountLatest(damaged);
    }
    damaged.files.erase(name);
    CountLatest(damaged);
  }
}

// The client is granted all that it could ever learn, the stream's name included.
TEST_F(StreamTest, AValueShapedLikeAFrameIsNeverTakenForOne) {
  constexpr uint64_t kOtherCluster = 12345;
  Run(20);
  BlockHead head = LoadFolder(folder_, {"s1"}, store_).end;
  head.position += 1'000'000;
  head.cluster = kOtherCluster;
  std::string block;
  Encode(head, block);
  const std::string forged = FrameHead(FileKind::kLog, block) + block;
  Write("poison", forged + "padding");
  stream_.Flush();
  scribe_.WriteQueued();

  const auto& [name, file] = *folder_.files.rbegin();
  ASSERT_THAT(file.bytes, testing::HasSubstr(forged));
  for (size_t at = 0; at < file.bytes.size(); ++at) {
    MemoryFolder damaged = folder_;
    std::string& bytes = damaged.files[name].bytes;
    for (int bit = 0; bit < 8; ++bit) {
      bytes[at] = static_cast<char>(file.bytes[at] ^ 1 << bit);
      ASSERT_NE(LoadFolder(damaged, {"s1"}, store_).end.cluster, kOtherCluster) << at;
    }
    bytes.resize(at);
    ASSERT_NE(LoadFolder(damaged, {"s1"}, store_).end.cluster, kOtherCluster) << at;
  }
}

// The damage may be gone at the next load, and what was written meanwhile must then still count.
TEST_F(StreamTest, GoesOnPastTheBlocksThatDamageHid) {
  Run(200);
  const StreamPosition end = LoadFolder(folder_, {"s1"}, store_).end.position;
  folder_.files.rbegin()->second.bytes[0] ^= 1;
  EXPECT_GE(LoadFolder(folder_, {"s1"}, store_).end.position, end);
}

TEST_F(StreamTest, AnotherServersFileStaysWhereItIs) {
  const std::string theirs = LogFileName{"s2", 1, 0}.ToString();
  folder_.files[theirs].bytes = "the only copy";
  EXPECT_THAT(LoadFolder(folder_, {"s1"}, store_).refusal, testing::HasSubstr("server s2"));
  Run(200);
  EXPECT_EQ(CountLatest(folder_), kSlots);
  EXPECT_TRUE(folder_.files.contains(theirs));
}

TEST_F(StreamTest, TheLoaderDoesNotGuessBetweenTwoStreams) {
  Run(200);
  folder_.files[LogFileName{"s1", 2, 0}.ToString()].bytes = "the only copy";
  EXPECT_THAT(LoadFolder(folder_, {"s1"}, store_).refusal, testing::HasSubstr("different folders"));
}

TEST_F(StreamTest, AHungDiskCostsBoundedMemoryAndIsCaughtUpWith) {
  Run(2000, /*disk_runs=*/false);
  EXPECT_LT(stream_.Backlog(), 2 * kLimits.backlog_bytes);
  EXPECT_THAT(stream_.Trouble(around_.now), testing::HasSubstr("slow"));
  Run(20);
  EXPECT_EQ(stream_.Trouble(around_.now), "");
  EXPECT_EQ(CountLatest(folder_), kSlots);
}

TEST_F(StreamTest, ADiskIsAsOldAsTheSlotThatIsFurthestBehind) {
  Run(50);
  const WallMs failed_at = around_.WallNow();
  folder_.changes_left = 0;
  Run(50);
  folder_.changes_left = MemoryFolder::kNever;
  do {
    ASSERT_LE(LoadFolder(folder_, {"s1"}, store_).end.written_at, failed_at);
    Run(1);
  } while (!saver_.IsExact());
  EXPECT_GT(LoadFolder(folder_, {"s1"}, store_).end.written_at, failed_at);
}

TEST_F(StreamTest, ADiskIsBehindUntilItsNewSweepsAreSynced) {
  Run(2000, /*disk_runs=*/false);
  scribe_.WriteQueued();
  while (saver_.IsCatchingUp()) Run(1, /*disk_runs=*/false);
  EXPECT_TRUE(saver_.IsBehindOnDisk());
  Run(2);
  EXPECT_FALSE(saver_.IsBehindOnDisk());
}

TEST_F(StreamTest, APulledCopyCountsAsWaitingUntilItIsSwept) {
  slots_.StartCopy(kSlots, Version{1}).Extend(Version{});
  around_.now += 2s;
  EXPECT_EQ(saver_.LongestWaitForASweep(), 2s);
  Run(1);
  EXPECT_EQ(saver_.LongestWaitForASweep(), 0s);
}

TEST_F(StreamTest, CopiesStartedWhileBehindAreWrittenBeforeItCountsAsExact) {
  Run(2000, /*disk_runs=*/false);
  slots_.StartCopy(kSlots, Version{1});
  slots_.StartCopy(kSlots + 1, Version{});
  // So it is swept first, at the very position where the stream stood when it was started.
  slots_[kSlots].copy->Extend(Version{});
  while (!saver_.IsExact()) Run(1);
  EXPECT_EQ(LoadFolder(folder_, {"s1"}, store_).copies.size(), kSlots + 2);
}

TEST_F(StreamTest, AFailureAtAnyMomentCostsNoCopyItsOlderImage) {
  Run(50);
  for (uint64_t changes = 0; changes < 60; ++changes) {
    folder_.changes_left = changes;
    while (folder_.changes_left > 0) Run(1);
    Run(5);
    EXPECT_THAT(stream_.Trouble(around_.now), testing::HasSubstr("no space"));
    folder_.changes_left = MemoryFolder::kNever;
    for (int step = 0; step < 20; ++step) {
      Run(1);
      ASSERT_EQ(LoadFolder(folder_, {"s1"}, store_).copies.size(), kSlots);
    }
    ASSERT_EQ(CountLatest(folder_), kSlots);
  }
}

// The sweeps that replace the older images are lost, and next in line is a copy that has none yet.
TEST_F(StreamTest, AFailureWhileCatchingUpCostsNoCopyItsOlderImage) {
  Run(50);
  Run(300, /*disk_runs=*/false);
  slots_.StartCopy(kSlots, Version{});
  scribe_.WriteQueued();
  Run(kSlots, /*disk_runs=*/false);
  folder_.changes_left = 0;
  scribe_.WriteQueued();
  folder_.changes_left = MemoryFolder::kNever;
  do {
    Run(1);
    ASSERT_GE(LoadFolder(folder_, {"s1"}, store_).copies.size(), kSlots);
  } while (!saver_.IsExact());
}

}  // namespace
}  // namespace gimbal
