#include <gtest/gtest.h>

#include "disk/checked_frame.h"
#include "disk/loader.h"
#include "disk/memory_folder.h"
#include "wire/codec.h"

namespace gimbal {
namespace {

// The second run is that of a server which did not load the first one's write.
TEST(MissingFiles, AnImageOfAnEarlierStateCountsOnlyIfTheCopyWentOnFromIt) {
  MemoryPool pool(size_t{1} << 30, MemoryPool::Backing::kHeap);
  Store store(pool);
  MemoryFolder folder;
  BlockHead head{.owner = {"s1"}, .stream = 1};
  const auto save = [&](const Item& item) {
    std::string payload;
    Encode(head, payload);
    EncodeItem(item, payload);
    folder.files[LogFileName{"s1", 1, 0}.ToString()].bytes +=
        FrameHead(FileKind::kLog, payload) + payload;
    head.position += payload.size();
    head.follows = head.run;
  };
  const CopyName name{0, 1};
  const auto begin_run = [&] {
    ++head.run;
    head.follows = 0;
    save(item::Image{.copy = name, .swept = true});
    save(item::Swept{true, ""});
  };
  const auto write = [&](std::string_view key, Epoch epoch) {
    std::string records;
    AppendRecord({{key}, "v", Next(StartOf(epoch))}, records);
    save(item::Applied{name, Next(StartOf(epoch)), records});
  };
  const auto loaded_keys = [&] {
    std::string keys;
    const Loaded loaded = LoadFolder(folder, {"s1"}, store);
    loaded.copies.at(0)->records->Scan(0, SIZE_MAX,
                                       [&](const Record& record) { keys += record.key.bytes; });
    return keys;
  };

  begin_run();
  write("first", Epoch{1});
  begin_run();
  EXPECT_EQ(loaded_keys(), "first");
  write("second", Epoch{2});
  EXPECT_EQ(loaded_keys(), "second");
}

}  // namespace
}  // namespace gimbal
