#include "transfer/cluster/slot_queues.h"

#include <gmock/gmock.h>

namespace gimbal::transfer {
namespace {

TEST(SlotQueues, KeepEachSlotsOrderThroughSpills) {
  SlotQueues queues;
  std::vector<std::string> pushed(3);
  for (size_t i = 0; i < 100; ++i) {
    const std::string bytes(i * i * 20 + 1, static_cast<char>(i));
    queues.Push(static_cast<Slot>(i % 3), bytes);
    pushed[i % 3] += bytes;
    ASSERT_TRUE(i % 23 != 0 || queues.Spill().ok());
  }
  EXPECT_THAT(queues.Seal(), testing::ElementsAre(0, 1, 2));
  for (Slot slot = 0; slot < 3; ++slot) {
    std::string copy;
    EXPECT_TRUE(queues.Copy(slot, copy).ok() && copy == pushed[slot]);
    queues.Seal();
    std::string all;
    std::string piece;
    while (queues.Pop(slot, piece).ok() && !piece.empty()) all += piece;
    EXPECT_TRUE(all == pushed[slot]);
  }
  EXPECT_EQ(queues.bytes_in_memory(), 0);
}

}  // namespace
}  // namespace gimbal::transfer
