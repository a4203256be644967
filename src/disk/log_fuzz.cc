#include "base/check.h"
#include "disk/checked_frame.h"
#include "disk/loader.h"
#include "disk/memory_folder.h"
#include "wire/codec.h"

// The bytes as a file's name and contents and, since a fuzzer cannot guess checksums, as the items
// of a sound block.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal;
  const std::string bytes(reinterpret_cast<const char*>(data), size);
  const StreamOwner owner{"s1"};
  std::string block;
  Encode(BlockHead{.owner = owner, .stream = 1, .run = 1}, block);
  block += bytes;

  MemoryFolder folder;
  folder.files[LogFileName{"s1", 1, 0}.ToString()] = {FrameHead(FileKind::kLog, block) + block};
  if (size % 2 == 1) folder.files[LogFileName{"s1", 1, block.size()}.ToString()] = {bytes};
  folder.files[bytes.substr(0, 41)];

  MemoryPool pool(size_t{1} << 30, MemoryPool::Backing::kHeap);
  Store store(pool);
  for (const auto& copy : LoadFolder(folder, owner, store).copies) {
    CHECK(copy->slot < kSlotCount && copy->id != 0);
    for (const Entry& entry : copy->pending) CHECK(copy->records->Apply(entry.records));
  }
  return 0;
}
