// How far a copy goes that was saved by a clean stop.

#include <gmock/gmock.h>

#include "disk/checked_frame.h"
#include "disk/loader.h"
#include "disk/memory_folder.h"
#include "disk/shard_disk_testing.h"
#include "wire/codec.h"

namespace gimbal {
namespace {

// 0.2.0 wrote the last Advanced when it was asked about an entry that it never got.
TEST(ACleanStop, TakesACopyNoFurtherThanItsEntriesAndCommitPoints) {
  const auto at = [](uint64_t sequence) {
    return Version{static_cast<uint64_t>(StartOf(Epoch{1})) + sequence};
  };
  const CopyName copy{0, 7};
  std::string record;
  AppendRecord({{"k"}, "v", at(1)}, record);
  std::string payload;
  Encode(BlockHead{.owner = {"s1"}, .stream = 1, .run = 1}, payload);
  EncodeItem(item::Image{.copy = copy}, payload);
  EncodeItem(item::Applied{copy, at(1), record}, payload);
  EncodeItem(item::Committed{{{kAllSlots, at(3)}}, {0}}, payload);
  EncodeItem(item::Advanced{copy, Epoch{1}, at(5)}, payload);
  EncodeItem(item::Closed{.incarnations = {ServerId{9}}, .copies = 1}, payload);

  MemoryFolder folder;
  folder.files[LogFileName{"s1", 1, 0}.ToString()].bytes =
      FrameHead(FileKind::kLog, payload, /*format=*/3) + payload;
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  Store store(pool);
  const Loaded loaded = LoadFolder(folder, {"s1"}, store);
  EXPECT_EQ(loaded.copies.at(0)->through, at(3));
  EXPECT_FALSE(loaded.copies[0]->lacks_tail);
}

}  // namespace
}  // namespace gimbal
