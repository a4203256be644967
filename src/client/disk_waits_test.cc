#include "client/client_testing.h"

namespace gimbal::client {
namespace {

class WaitAofTest : public ClientTest {
 protected:
  WaitAofTest() {
    SetMembers({1, 2, 3});
    Connect();
    shards_[1].script = {":5\r\n"};
    EXPECT_EQ(Set().outcome, Outcome::kOk);
    shards_[1].received.clear();
  }

  // About the slot of "k", whose commit point is 5.
  static std::string Synced(int disks, int recovered = 0, int64_t known_for_us = 0) {
    return fmt::format("*6\r\n:5\r\n:7629\r\n:{}\r\n:1\r\n:{}\r\n:{}\r\n", disks, recovered,
                       known_for_us);
  }

  Outcome WaitAof(std::string_view replicas, std::string_view ms) {
    std::optional<Outcome> outcome;
    EXPECT_TRUE(client_->Call({"WAITAOF", "1", replicas, ms}, [&](const Result& result) {
      outcome = result.outcome;
      disks_ = result.integer;
    }));
    EXPECT_GT(client_->unfinished(), 0);
    RunUntil([&] { return client_->unfinished() == 0; });
    return outcome.value();
  }

  int64_t disks_ = -1;
};

TEST_F(WaitAofTest, AsksAboutOneCommitPointUntilEnoughDisksHaveIt) {
  shards_[1].script = {Synced(0), Synced(1), Synced(2)};
  EXPECT_EQ(WaitAof("1", "0"), Outcome::kOk);
  EXPECT_EQ(disks_, 2);
  ASSERT_GE(shards_[1].received.size(), 3);
  EXPECT_THAT(shards_[1].received.front(), testing::EndsWith(" 0"));
  EXPECT_THAT(shards_[1].received.back(), testing::EndsWith(" 5"));

  shards_[1].received.clear();
  EXPECT_EQ(WaitAof("0", "0"), Outcome::kOk);
  EXPECT_THAT(shards_[1].received, testing::IsEmpty());
}

TEST_F(WaitAofTest, KeepsNoCountWhileAWriteMayYetRun) {
  shards_[1].usual = "-UNCERTAIN the write may or may not be applied\r\n";
  ASSERT_EQ(Set().outcome, Outcome::kUncertain);
  shards_[1].usual = Synced(3);
  EXPECT_EQ(WaitAof("2", "50"), Outcome::kOk);
  EXPECT_THAT(shards_[1].received.back(), testing::EndsWith(" 4611686018427387904"));

  shards_[1].usual = Synced(0);
  EXPECT_EQ(WaitAof("2", "50"), Outcome::kOk);
  EXPECT_EQ(disks_, 0);
}

TEST_F(WaitAofTest, GivesTheCountSoFarAtItsTimeout) {
  shards_[1].usual = Synced(0);
  EXPECT_EQ(WaitAof("2", "50"), Outcome::kOk);
  EXPECT_EQ(disks_, 0);
}

TEST_F(WaitAofTest, ARecoveryAfterTheWriteIsToldOnce) {
  shards_[1].usual = Synced(3, /*recovered=*/2);
  EXPECT_EQ(WaitAof("0", "0"), Outcome::kUncertain);
  EXPECT_EQ(WaitAof("0", "0"), Outcome::kOk);
}

TEST_F(WaitAofTest, ARecoveryThatOnlyItsMapHadMissedDoesNotMatter) {
  shards_[1].usual = Synced(3, /*recovered=*/2, /*known_for_us=*/1h / 1us);
  EXPECT_EQ(WaitAof("0", "0"), Outcome::kOk);
}

}  // namespace
}  // namespace gimbal::client
