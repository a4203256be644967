// Any bulk message, unpacked, lent blocks and merged as the relay and a shard do it. The
// slot must end up as it would if each record were merged by itself.

#include "base/check.h"
#include "node/server/delivery.h"

namespace gimbal {
namespace {

struct Slots {
  void Merge(const SlotPart& part) {
    CHECK((part.surveyed != nullptr) == IsValidRun(part.records));
    if (part.surveyed == nullptr) return;
    in_bulk->MergeBulk(*part.surveyed);
    std::string_view run = part.records;
    while (const std::optional<Record> record = TakeRecord(run)) singly->Merge(*record);
  }

  std::unique_ptr<SlotStore> in_bulk;
  std::unique_ptr<SlotStore> singly;
};

void Deliver(std::string_view encoded, bool lends, Store& store, Slots& slots) {
  Delivery delivery;
  delivery.Unpack({}, encoded);
  if (lends) delivery.Borrow(store);
  delivery.FillBlocks();
  const std::optional<Message>& message = delivery.message();
  if (const auto* chunk = message ? std::get_if<SlotChunk>(&*message) : nullptr) {
    for (const SlotPart& part : chunk->parts) slots.Merge(part);
  }
  store.Work();
  delivery.Settle(store);
}

void Feed(char flags, std::string_view encoded) {
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  Store store(pool);
  Slots slots{store.Create(), store.Create()};
  slots.in_bulk->KeepTombstones((flags & 1) != 0);
  slots.singly->KeepTombstones((flags & 1) != 0);
  Deliver(encoded, (flags & 2) != 0, store, slots);
  // Now every key is there already.
  Deliver(encoded, (flags & 4) != 0, store, slots);
  CHECK(slots.in_bulk->Digest() == slots.singly->Digest());
  CHECK(slots.in_bulk->RecordCount() == slots.singly->RecordCount());
  CHECK(slots.in_bulk->KeyValueBytes() == slots.singly->KeyValueBytes());
  slots = {};
  while (store.HasWork()) store.Work();
  CHECK(pool.Used() == 0);
}

}  // namespace
}  // namespace gimbal

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  if (!input.empty()) gimbal::Feed(input.front(), input.substr(1));
  return 0;
}
