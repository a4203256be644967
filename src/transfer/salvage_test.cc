#include "transfer/salvage.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "command/fake_node.h"

namespace gimbal::transfer {
namespace {

using testing::HasSubstr;

// Of one copy, which has these records of the slot.
std::string SalvageOf(Slot slot, std::string_view records) {
  RespValue reply;
  reply.elements.resize(2);
  reply.elements[0].text = "0";
  reply.elements[1].text = records;
  const auto ask = [&](const Endpoint&, std::span<const std::string>) {
    return absl::StatusOr<const RespValue*>(&reply);
  };
  std::string file;
  const auto save = [&](std::string_view run) {
    file += run;
    return absl::OkStatus();
  };
  const Fragments where{.slots = {slot, slot}, .holders = {{"holder", 1}}};
  EXPECT_TRUE(GatherFragments({&where, 1}, ask, save).ok());
  return file;
}

// A filling copy may lack the head, and a void one withholds a head that a discarded write made.
TEST(SalvageTest, KnownIssuePagesWithoutTheirHeadAreSalvaged) {
  FakeNode node;
  for (int i = 0; i < 2000; ++i) node("hset z field" + std::to_string(i) + " value");
  std::string pages;
  for (const std::string& name : node.PageKeys()) {
    AppendRecord(*node.FindStored({name, KeySpace::kPage}), pages);
  }
  std::string head;
  AppendRecord(*node.FindStored({"z"}), head);
  ASSERT_THAT(pages, HasSubstr("field1234"));
  ASSERT_THAT(SalvageOf(SlotOfKey("z"), head + pages), HasSubstr("field1234"));
  const std::string headless = SalvageOf(SlotOfKey("z"), pages);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(headless, HasSubstr("field1234")), "");
}

}  // namespace
}  // namespace gimbal::transfer
