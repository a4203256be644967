#include "cli/admin/slot_copies.h"

#include <gmock/gmock.h>

namespace gimbal {
namespace {

using namespace testing;

constexpr WallMs kNow = 1000;

Record Written(std::string_view key, uint64_t version, WallMs expires_at = 0) {
  return {.key = {key}, .value = "v", .version = Version{version}, .expires_at = expires_at};
}

std::vector<SlotCopies::Difference> Compare(const std::vector<std::vector<Record>>& copies) {
  SlotCopies slot(copies.size());
  for (size_t copy = 0; copy < copies.size(); ++copy) {
    std::string run;
    for (const Record& record : copies[copy]) AppendRecord(record, run);
    slot.Add(copy, run);
  }
  return slot.Differences(kNow);
}

TEST(SlotCopies, OnlyEachKeysLatestRecordCounts) {
  const Record deletion{.key = {"gone"}, .version = Version{5}, .type = ValueType::kTombstone};
  const Record outcome{.key = {"once", KeySpace::kOnce}, .version = Version{6}};
  EXPECT_THAT(Compare({{Written("k", 2), Written("k", 1), Written("gone", 4), deletion, outcome},
                       {Written("k", 2)}}),
              IsEmpty());
}

TEST(SlotCopies, AMissedWriteIsNamedWithItsVersions) {
  const auto found = Compare({{Written("k", 2)}, {Written("k", 1)}, {}});
  ASSERT_THAT(found, SizeIs(1));
  EXPECT_EQ(found[0].key, "k");
  EXPECT_THAT(found[0].versions, ElementsAre(Version{2}, Version{1}, Version{}));
}

TEST(SlotCopies, SoIsAnotherValueOfTheSameVersion) {
  Record other = Written("k", 1);
  other.value = "w";
  EXPECT_THAT(Compare({{Written("k", 1)}, {other}}), SizeIs(1));
}

TEST(SlotCopies, AKeyThatHasExpiredIsAbsentButAMissedRenewalDiffers) {
  EXPECT_THAT(Compare({{Written("k", 1, kNow)}, {Written("k", 2, kNow - 1)}, {}}), IsEmpty());
  EXPECT_THAT(Compare({{Written("k", 1, kNow)}, {Written("k", 2, kNow + 1)}}), SizeIs(1));
}

TEST(SlotCopies, AKeyThatKeepsBeingWrittenNeverDiffersTwiceAlike) {
  const auto fingerprint = [](uint64_t version) {
    return Compare({{}, {Written("k", version)}}).at(0).fingerprint;
  };
  EXPECT_EQ(fingerprint(1), fingerprint(1));
  EXPECT_NE(fingerprint(1), fingerprint(2));
}

}  // namespace
}  // namespace gimbal
