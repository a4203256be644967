// The size of a shard's files, and the memory that it takes to load them.

#include "disk/shard_disk.h"

#include <gtest/gtest.h>

#include <array>

#include "disk/shard_disk_testing.h"

namespace gimbal {
namespace {

size_t BytesIn(const MemoryFolder& folder) {
  size_t bytes = 0;
  for (const auto& [name, file] : folder.files) bytes += file.bytes.size();
  return bytes;
}

TEST(ShardDisk, CatchesUpOnAFullDiskWhereRoomIsMadeBitByBit) {
  constexpr size_t kKeys = 400;
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  std::array<MemoryFolder, 2> folders;
  SavingShard shard(pool, folders[0], /*slots=*/8);
  SavingShard neighbour(pool, folders[1]);
  shard.Write(0, kKeys, kValueBytes);
  shard.Idle(300ms);
  const size_t data_bytes = folders[0].capacity = BytesIn(folders[0]);
  neighbour.Write(0, kKeys, kValueBytes);
  shard.Write(0, 1, kValueBytes);
  shard.Idle(300ms);
  // The neighbour has as much data, and would need its part of the same disk.
  for (int bit = 0; bit < 4; ++bit) {
    folders[0].capacity += data_bytes / 2;
    shard.Idle(3s);
    ASSERT_NE(shard.disk.Status().trouble, "");
    ASSERT_EQ(BytesIn(folders[0]), data_bytes);
  }
  folders[0].capacity += data_bytes;
  shard.Idle(3s);
  EXPECT_EQ(shard.disk.Status().trouble, "");
  EXPECT_LT(BytesIn(folders[0]), 2 * data_bytes);
}

TEST(ShardDisk, CatchesUpThoughOneRecordNearlyFillsTheBacklog) {
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  MemoryFolder folder;
  SavingShard shard(pool, folder, /*slots=*/1,
                    {.block_bytes = 8 * kKiB, .backlog_bytes = 256 * kKiB});
  shard.Write(0, 5, kValueBytes);
  shard.Write(5, 6, 230'000);
  shard.Write(6, 7, kValueBytes);
  ASSERT_FALSE(shard.disk.IsWorking());
  shard.Idle(3s);
  EXPECT_EQ(shard.disk.Status().trouble, "");
  const size_t caught_up = BytesIn(folder);
  shard.Idle(3s);
  EXPECT_LT(BytesIn(folder), caught_up + kValueBytes);
}

TEST(ShardDisk, AShardCatchesUpInWhatAnotherHasLeftOfTheRoomForBoth) {
  constexpr size_t kKeys = 400;
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  std::array<MemoryFolder, 2> folders;
  SavingShard first(pool, folders[0], /*slots=*/8);
  SavingShard second(pool, folders[1], /*slots=*/8);
  for (const auto& [shard, folder] : {std::pair(&first, &folders[0]), {&second, &folders[1]}}) {
    shard->Write(0, kKeys, kValueBytes);
    shard->Idle(300ms);
    folder->capacity = BytesIn(*folder);
    shard->Write(0, 1, kValueBytes);
    shard->Idle(3s);
    ASSERT_NE(shard->disk.Status().trouble, "");
  }
  const size_t data_bytes = BytesIn(folders[0]);
  folders[0].capacity += 3 * data_bytes;
  first.Idle(3s);
  EXPECT_EQ(first.disk.Status().trouble, "");
  folders[1].capacity += 2 * data_bytes;
  second.Idle(3s);
  EXPECT_EQ(second.disk.Status().trouble, "");
}

// See journal/bugs/bug-room-made-bit-by-bit-was-eaten.md.
TEST(ShardDisk, CatchesUpThoughHeavyWritesTakeEachBitOfRoom) {
  constexpr size_t kKeys = 400;
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  MemoryFolder folder;
  SavingShard shard(pool, folder, /*slots=*/8);
  shard.Write(0, kKeys, kValueBytes);
  shard.Idle(300ms);
  const size_t data_bytes = folder.capacity = BytesIn(folder);
  for (int bit = 0; bit < 3; ++bit) {
    for (int turn = 0; turn < 600; ++turn) {
      if (turn == 10) folder.capacity += 2 * data_bytes;
      shard.Write(0, kKeys / 4, kValueBytes);
      shard.Idle(2ms);
    }
  }
  shard.Idle(3s);
  EXPECT_EQ(shard.disk.Status().trouble, "");
}

TEST(ShardDisk, WaitsForMoreRoomAfterAFailedRoundOnlyWhileTheWritesGoOn) {
  constexpr size_t kKeys = 400;
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  MemoryFolder folder;
  SavingShard shard(pool, folder, /*slots=*/8);
  const auto write_heavily = [&] {
    for (int turn = 0; turn < 700; ++turn) {
      shard.Write(0, kKeys / 4, kValueBytes);
      shard.Idle(2ms);
    }
  };
  shard.Write(0, kKeys, kValueBytes);
  shard.Idle(300ms);
  const size_t data_bytes = folder.capacity = BytesIn(folder);
  write_heavily();
  folder.capacity += 3 * data_bytes / 2;
  write_heavily();
  // The next try removes a file that was never synced.
  const auto kept = [&] {
    size_t bytes = 0;
    for (const auto& [name, file] : folder.files) bytes += file.synced > 0 ? file.bytes.size() : 0;
    return bytes;
  };
  const size_t taken = kept();
  ASSERT_GT(taken, 2 * data_bytes);
  folder.capacity = taken + 3 * data_bytes / 2;
  write_heavily();
  EXPECT_EQ(BytesIn(folder), taken);
  shard.Idle(4s);
  EXPECT_EQ(shard.disk.Status().trouble, "");
}

TEST(ShardDisk, FilesThatOutgrowWhatIsAllowedForRaiseAnAlarm) {
  constexpr size_t kKeys = 100;
  MemoryPool pool(8 * kMiB, MemoryPool::Backing::kHeap);
  MemoryFolder folder;
  SavingShard shard(pool, folder);
  const auto write_without_sweeps = [&](int rounds) {
    for (; rounds > 0; --rounds) shard.Write(0, kKeys, kValueBytes);
  };
  write_without_sweeps(30);
  EXPECT_EQ(shard.disk.Status().complaints.size(), 0);
  write_without_sweeps(10);
  EXPECT_EQ(shard.disk.Status().complaints.size(), 1);
  shard.Idle(3s);
  EXPECT_EQ(shard.disk.Status().complaints.size(), 0);
}

// One shard has deleted most of its data, and the other has then taken the room.
class PeaksThatNeverMet : public testing::Test {
 protected:
  static constexpr size_t kBudget = 96 * kMiB;

  PeaksThatNeverMet() {
    Fill(first_, 7000);
    first_.Write(2800, 7000, 0);
    first_.Idle(1s);
    Fill(second_, 6000);
  }

  static void Fill(SavingShard& shard, size_t keys) {
    for (size_t key = 0; key < keys; key += 100) {
      shard.Write(key, key + 100, kValueBytes);
      shard.Idle(4ms);
    }
    shard.Idle(200ms);
  }

  // The worst that can come of loading them side by side.
  bool FilesLoad() {
    MemoryPool pool(kBudget, MemoryPool::Backing::kHeap);
    Store first(pool);
    Store second(pool);
    const Loaded later = LoadFolder(second_folder_, {"s1"}, second);
    const Loaded earlier = LoadFolder(first_folder_, {"s1"}, first);
    return later.fits && earlier.fits && first.RecordCount() == 2800 &&
           second.RecordCount() == 6000;
  }

  MemoryPool pool_{kBudget, MemoryPool::Backing::kHeap};
  MemoryFolder first_folder_;
  MemoryFolder second_folder_;
  SavingShard first_{pool_, first_folder_, 100};
  SavingShard second_{pool_, second_folder_, 100};
};

TEST_F(PeaksThatNeverMet, AreSweptAwayBeforeACleanStop) {
  first_.Close();
  second_.Close();
  EXPECT_TRUE(FilesLoad());
}

TEST_F(PeaksThatNeverMet, AreSweptAwayWhileTheServerRuns) {
  first_.Idle(2s);
  EXPECT_TRUE(FilesLoad());
}

TEST_F(PeaksThatNeverMet, DoNotKeepAServerFromStartingThatCrashedBeforeItSwept) {
  EXPECT_TRUE(FilesLoad());
}

// The files have those writes twice: as entries, and in the image of the complete copy.
class ASlotThatWasWrittenWhileItFilled : public testing::Test {
 protected:
  static constexpr size_t kBudget = 96 * kMiB;

  ASlotThatWasWrittenWhileItFilled() {
    shard_.BeginToFill();
    for (size_t key = 0; key < 6000; key += 100) {
      shard_.Write(key, key + 100, kValueBytes);
      shard_.BusyTurn(2ms);
    }
    shard_.Write(0, 10, 0);
    shard_.EndFill(6000, 7000);
  }

  MemoryPool pool_{kBudget, MemoryPool::Backing::kHeap};
  MemoryFolder folder_;
  SavingShard shard_{pool_, folder_};
  MemoryPool next_pool_{kBudget, MemoryPool::Backing::kHeap};
  Store next_store_{next_pool_};
};

TEST_F(ASlotThatWasWrittenWhileItFilled, LoadsWithoutRoomForThemTwice) {
  shard_.Close();
  const Loaded loaded = LoadFolder(folder_, {"s1"}, next_store_);
  ASSERT_TRUE(loaded.fits);
  EXPECT_TRUE(loaded.copies.back()->IsComplete());
  EXPECT_EQ(next_store_.RecordCount(), 6990);
}

TEST_F(ASlotThatWasWrittenWhileItFilled, HasOnlyThoseAfterACrashInItsSweep) {
  for (int turn = 0; turn < 1000 && BytesIn(folder_) < 12'500 * kValueBytes; ++turn)
    shard_.Idle(2ms);
  const Loaded loaded = LoadFolder(folder_, {"s1"}, next_store_);
  ASSERT_TRUE(loaded.fits);
  EXPECT_FALSE(loaded.copies.back()->IsComplete());
  EXPECT_EQ(next_store_.RecordCount(), 5990);
}

// The disk has missed 100 writes and 10 deletions, and the slot does not fit twice.
class ALargeSlotThatIsSavedAnewAfterAGap : public testing::Test {
 protected:
  static constexpr size_t kBudget = 96 * kMiB;

  ALargeSlotThatIsSavedAnewAfterAGap() {
    for (size_t key = 0; key < 6900; key += 100) {
      shard_.Write(key, key + 100, kValueBytes);
      shard_.Idle(4ms);
    }
    shard_.Idle(200ms);
    folder_.changes_left = 0;
    shard_.Write(6900, 7000, kValueBytes);
    shard_.Write(0, 10, 0);
    shard_.Idle(200ms);
    folder_.changes_left = MemoryFolder::kNever;
    for (int turn = 0; turn < 5000 && BytesIn(folder_) < 13'000 * kValueBytes; ++turn) {
      shard_.Idle(2ms);
    }
  }

  MemoryPool pool_{kBudget, MemoryPool::Backing::kHeap};
  MemoryFolder folder_;
  SavingShard shard_{pool_, folder_};
  MemoryPool next_pool_{kBudget, MemoryPool::Backing::kHeap};
  Store next_store_{next_pool_};
};

TEST_F(ALargeSlotThatIsSavedAnewAfterAGap, LoadsAsItWasAfterACrashInItsSweep) {
  const Loaded loaded = LoadFolder(folder_, {"s1"}, next_store_);
  ASSERT_TRUE(loaded.fits);
  EXPECT_EQ(next_store_.RecordCount(), 6900);
}

TEST_F(ALargeSlotThatIsSavedAnewAfterAGap, LoadsAsItIsBeforeTheOlderFilesHaveGone) {
  auto older = folder_.files;
  shard_.Idle(2s);
  folder_.files.merge(older);
  const Loaded loaded = LoadFolder(folder_, {"s1"}, next_store_);
  ASSERT_TRUE(loaded.fits);
  EXPECT_EQ(next_store_.RecordCount(), 6990);
}

TEST(ShardDisk, FilesStayShortThoughNoTurnIsIdle) {
  constexpr size_t kKeys = 200;
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  MemoryFolder folder;
  SavingShard shard(pool, folder);
  for (size_t turn = 0; turn < 400; ++turn) {
    // Each value has a new size, so it goes to the end of the log that the sweep follows.
    const size_t first = turn * 20 % kKeys;
    shard.Write(first, first + 20, kValueBytes + turn);
    shard.BusyTurn(100ms);
    ASSERT_LT(BytesIn(folder), 10 * kKeys * kValueBytes) << turn;
  }
}

// A beat allows 400 KB, and here brings 2 MB of writes.
TEST(ShardDisk, ASweepKeepsUpWithWritesBeyondItsAllowance) {
  constexpr size_t kKeys = 200;
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  MemoryFolder folder;
  SavingShard shard(pool, folder);
  for (size_t turn = 0; turn < 100; ++turn) {
    shard.Write(0, kKeys, kValueBytes + turn);
    shard.BusyTurn(100ms);
    while (shard.disk.HasWork()) shard.disk.Work();
    // Two rounds of three times the data, and the turns by which the files lag.
    ASSERT_LT(BytesIn(folder), 15 * kKeys * kValueBytes) << turn;
  }
}

// The writes come so fast that no sweep gets a turn before the stop.
TEST(ShardDisk, ACleanStopAfterABurstOfWritesLeavesShortFiles) {
  constexpr size_t kKeys = 100;
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  MemoryFolder folder;
  SavingShard shard(pool, folder, kKeys);
  for (size_t turn = 0; turn < 40; ++turn) shard.Write(0, kKeys, kValueBytes);
  shard.Close();
  EXPECT_LT(BytesIn(folder), 8 * kKeys * kValueBytes);
}

// A shard that could not save still donates, and a pull can commit its pending entries just after
// the disk has come back.
TEST(ShardDisk, AStreamIsClosedAgainAfterALateChange) {
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  MemoryFolder folder;
  SavingShard shard(pool, folder);
  shard.Write(0, 1, kValueBytes);
  shard.Close();
  shard.Write(1, 2, kValueBytes);
  shard.Idle(200ms);
  EXPECT_TRUE(shard.disk.IsClosed());
  Store store(pool);
  const Loaded loaded = LoadFolder(folder, {"s1"}, store);
  EXPECT_EQ(store.RecordCount(), 2);
  EXPECT_FALSE(loaded.heir_of.empty());
}

TEST(ShardDisk, ASweepDoesNotSaveAgainWhatIsWrittenMeanwhile) {
  constexpr size_t kKeys = 200;
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  MemoryFolder folder;
  SavingShard shard(pool, folder);
  for (size_t turn = 0; turn < 3; ++turn) shard.Write(0, kKeys, kValueBytes);
  shard.BusyTurn(2ms);
  ASSERT_TRUE(shard.disk.HasWork());
  shard.disk.Work();

  // These have a new size, so they go to the end of the log that the sweep follows.
  shard.Write(0, kKeys / 2, kValueBytes + 1);
  shard.Write(kKeys - 1, kKeys, 0);
  shard.Idle(1s);
  // The image has one half of the keys, and the entries after its start have the other.
  EXPECT_LT(shard.disk.Status().bytes, kKeys * kValueBytes * 11 / 10);

  Store store(pool);
  const Loaded loaded = LoadFolder(folder, {"s1"}, store);
  ASSERT_EQ(loaded.copies.size(), 1);
  EXPECT_EQ(store.RecordCount(), kKeys - 1);
  for (size_t key = 0; key < kKeys - 1; ++key) {
    const auto record = loaded.copies[0]->Find({std::to_string(key)});
    EXPECT_EQ(record.value_or(Record{}).value.size(), kValueBytes + (key < kKeys / 2 ? 1 : 0));
  }
}

class OutcomesOnDisk : public testing::TestWithParam<bool> {
 protected:
  static constexpr size_t kBudget = 64 * kMiB;
  static constexpr WallMs kHour = 3'600'000;
  static constexpr size_t kMany = 1000;

  size_t OutcomesLoaded() {
    GetParam() ? shard_.Close() : shard_.Idle(300ms);
    MemoryPool pool(kBudget, MemoryPool::Backing::kHeap);
    Store store(pool);
    const auto records = std::move(LoadFolder(folder_, {"s1"}, store).copies.at(0)->records);
    const size_t floors = records->Find(OutcomeFloor::kKey) ? 1 : 0;
    return records->IndexSize() - records->RecordCount() - floors;
  }

  MemoryPool pool_{kBudget, MemoryPool::Backing::kHeap};
  MemoryFolder folder_;
  SavingShard shard_{pool_, folder_};
};
INSTANTIATE_TEST_SUITE_P(StoppedOrCrashed, OutcomesOnDisk, testing::Bool());

TEST_P(OutcomesOnDisk, AllThatNoFloorCoversAreLoadedThoughTheClockWasSteppedBeforeTheEnd) {
  const Version last = shard_.WriteOutcomes(10);
  shard_.WriteOutcomes(kMany);
  shard_.Idle(200ms);
  shard_.wall += kHour;
  shard_.Forget(last);
  EXPECT_EQ(OutcomesLoaded(), kMany);
}

TEST_P(OutcomesOnDisk, ALoadHoldsNoMoreOfThemAtOnceThanTheShardDid) {
  for (int round = 0; round < 4; ++round) shard_.Forget(shard_.WriteOutcomes(kMany));
  EXPECT_EQ(OutcomesLoaded(), 0);
  MemoryPool pool(kBudget, MemoryPool::Backing::kHeap);
  Store store(pool);
  EXPECT_LT(LoadFolder(folder_, {"s1"}, store).peak_bytes, kMany * kValueBytes * 3 / 2);
}

TEST_P(OutcomesOnDisk, ThoseThatWereForgottenAreNotLoadedThoughTheClockIsBehind) {
  shard_.wall += kHour;
  const Version last = shard_.WriteOutcomes(kMany);
  shard_.Idle(1s);
  shard_.Forget(last);
  shard_.wall -= kHour;
  shard_.WriteOutcomes(10);
  EXPECT_EQ(OutcomesLoaded(), 10);
}

}  // namespace
}  // namespace gimbal
