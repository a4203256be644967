#include "node/server/delivery.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "wire/codec.h"

namespace gimbal {
namespace {

constexpr size_t kRecordsPerChunk = SlotLog::kSegmentRecordsMax;

// As a donor's shard would gather it.
std::string ParcelOf(size_t value_bytes) {
  const std::string value(value_bytes, 'v');
  std::string parcel;
  for (uint32_t index = 0; parcel.size() < 120 * kKiB; ++index) {
    std::string run;
    for (size_t i = 0; i < kRecordsPerChunk; ++i) {
      const std::string key = fmt::format("{}-{}", index, i);
      AppendRecord({.key = {key}, .value = value, .version = Version{1}}, run);
    }
    std::string message;
    EncodeMessage(SlotChunk{.index = index, .parts = {{.records = run}}}, message);
    Encode(message, parcel);
  }
  return parcel;
}

TEST(Delivery, OfOrdinaryRecordsIsOneSlice) {
  Delivery delivery;
  delivery.Unpack({}, ParcelOf(200));
  EXPECT_GT(delivery.TakeSlice().size(), 1U);
  EXPECT_FALSE(delivery.HasSlices());
}

TEST(Delivery, OfSmallRecordsComesInOrderInShortSlices) {
  Delivery delivery;
  delivery.Unpack({}, ParcelOf(8));
  uint32_t chunks = 0;
  while (delivery.HasSlices()) {
    const std::span<const Message> slice = delivery.TakeSlice();
    EXPECT_LT(slice.size() * kRecordsPerChunk, 1000U);
    for (const Message& message : slice) EXPECT_EQ(std::get<SlotChunk>(message).index, chunks++);
  }
  EXPECT_GT(chunks * kRecordsPerChunk, 4000U);
}

}  // namespace
}  // namespace gimbal
