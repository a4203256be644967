#include "node/server/delivery.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "node/server/bulk_relay.h"

namespace gimbal {
namespace {

std::string PackedChunkOf(std::string_view run) {
  std::string packed;
  PackForRelay(SlotChunk{.parts = {{.records = run}}}, packed);
  return packed;
}

std::string RunOf(size_t records) {
  std::string run;
  for (size_t i = 0; i < records; ++i) {
    AppendRecord({.key = {fmt::to_string(i)}, .value = "value", .version = Version{1}}, run);
  }
  return run;
}

const SlotPart& PartOf(const Delivery& delivery) {
  return std::get<SlotChunk>(delivery.message().value()).parts.at(0);
}

TEST(Delivery, KeepsItsRecordsWhenTheInputHasGone) {
  Delivery delivery;
  std::string input = PackedChunkOf(RunOf(1000));
  delivery.Unpack({}, input);
  std::ranges::fill(input, 0);
  EXPECT_EQ(PartOf(delivery).records, RunOf(1000));
  EXPECT_EQ(PartOf(delivery).surveyed->RecordCount(), 1000U);
}

TEST(Delivery, VouchesForNothingThatIsMalformed) {
  Delivery delivery;
  delivery.Unpack({}, PackedChunkOf(RunOf(10) + "torn"));
  EXPECT_EQ(PartOf(delivery).surveyed, nullptr);
  delivery.Unpack({}, PackedChunkOf(RunOf(10)).substr(0, 50));
  EXPECT_FALSE(delivery.message());
  EXPECT_FALSE(delivery.AwaitsBlocks());
}

}  // namespace
}  // namespace gimbal
