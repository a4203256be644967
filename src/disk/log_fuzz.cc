#include "base/check.h"
#include "disk/checked_frame.h"
#include "disk/loader.h"
#include "disk/memory_folder.h"
#include "wire/codec.h"

namespace gimbal {
namespace {

void Load(const std::string& bytes, uint32_t format, const std::string& head) {
  const std::string block = head + bytes;
  MemoryFolder folder;
  folder.files[LogFileName{"s1", 1, 0}.ToString()] = {FrameHead(FileKind::kLog, block, format) +
                                                      block};
  if (bytes.size() % 2 == 1) folder.files[LogFileName{"s1", 1, block.size()}.ToString()] = {bytes};
  folder.files[bytes.substr(0, 41)];

  MemoryPool pool(size_t{1} << 30, MemoryPool::Backing::kHeap);
  Store store(pool);
  for (const auto& copy : LoadFolder(folder, {"s1"}, store).copies) {
    CHECK(copy->slot < kSlotCount && copy->id != 0);
    for (const Entry& entry : copy->pending) CHECK(copy->records->Apply(entry.records));
  }
}

}  // namespace
}  // namespace gimbal

// The bytes as a file's name and contents and, since a fuzzer cannot guess checksums, as the items
// of a sound block of each format.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal;
  const std::string bytes(reinterpret_cast<const char*>(data), size);
  std::string head;
  Encode(BlockHead{.owner = {"s1"}, .stream = 1, .run = 1}, head);
  Load(bytes, OwnFileFormat(), head);

  head.clear();
  Encode(std::string("s1"), head);
  Encode(uint16_t{0}, head);
  for (const uint64_t field : {1, 0, 1, 0, 0, 0, 0}) Encode(field, head);
  Load(bytes, 1, head);
  return 0;
}
