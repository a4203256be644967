#include "tablet/log/admission.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

TEST(Admission, ASmallWriteDoesNotQueueBehindALargeOneThatWantsTheNextClaim) {
  using enum Admission::Verdict;
  Admission admission(/*members=*/1, /*overdraft_max=*/0);
  admission.OnRoom(0, {.bytes = 40'000, .allowance = 500});
  const auto admit = [&](size_t bytes) { return admission.Admit({bytes}, /*uncommitted=*/1000); };
  ASSERT_EQ(admit(6000), kLater);
  admission.ClaimWhatIsWanted();
  ASSERT_TRUE(admission.OnGranted(0, admission.claim()));

  EXPECT_EQ(admit(6000), kNow);
  EXPECT_EQ(admit(6000), kLater);
  EXPECT_EQ(admit(1500), kNow);
  EXPECT_EQ(admit(1500), kLater) << "that is more than was claimed";
  admission.ClaimWhatIsWanted();
  EXPECT_EQ(admit(10), kLater);
}

TEST(Admission, SmallWritesPassALongQueueWithinOneAllowance) {
  using enum Admission::Verdict;
  Admission admission(/*members=*/1, /*overdraft_max=*/0);
  admission.OnRoom(0, {.bytes = 40'000, .allowance = 500});
  const auto admit = [&](size_t bytes) { return admission.Admit({bytes}, /*uncommitted=*/1000); };
  for (int round = 0; round < 30; ++round) {
    ASSERT_EQ(admit(6000), kLater);
    admission.ClaimWhatIsWanted();
    if (round >= 20) {
      EXPECT_EQ(admit(400), kNow);
      EXPECT_EQ(admit(400), kLater);
    }
    ASSERT_TRUE(admission.OnGranted(0, admission.claim()));
    ASSERT_EQ(admit(6000), kNow);
  }
}

TEST(Admission, AClaimCoversWritesThatWaitUpToAPartOfTheRoom) {
  for (const auto& [writes, claimed] : {std::pair{1, 8000}, {2, 14'000}, {50, 28'000}}) {
    Admission admission(/*members=*/1, /*overdraft_max=*/0);
    admission.OnRoom(0, {.bytes = 120'000, .allowance = 500});
    for (int i = 0; i < writes; ++i) admission.Admit({6000}, /*uncommitted=*/0);
    admission.ClaimWhatIsWanted();
    EXPECT_EQ(admission.claim().bytes, claimed);
  }
}

TEST(Admission, AWriteIsChargedForWhatItAddsWithinTheLeeway) {
  using enum Admission::Verdict;
  Admission admission(/*members=*/1, /*overdraft_max=*/0);
  admission.OnRoom(0, {.leeway = 1000});
  EXPECT_EQ(admission.Admit({.bytes = 600, .replaced = 600}, /*uncommitted=*/0), kNow);
  EXPECT_EQ(admission.Admit({.bytes = 600, .replaced = 599}, /*uncommitted=*/0), kNoRoom);
  EXPECT_EQ(admission.Admit({.bytes = 1001, .replaced = 1001}, /*uncommitted=*/0), kNoRoom);
  EXPECT_FALSE(admission.TakeWaitForLeeway());
  EXPECT_EQ(admission.Admit({.bytes = 600, .replaced = 600}, /*uncommitted=*/600), kLater);
  EXPECT_TRUE(admission.TakeWaitForLeeway());
}

}  // namespace
}  // namespace gimbal
