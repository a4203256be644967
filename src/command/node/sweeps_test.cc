#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "command/fake_node.h"

namespace gimbal {
namespace {

using testing::StartsWith;

TEST(Sweeps, ANodeWithoutAMapRefusesThem) {
  FakeNode node;
  for (const char* sweep : {"flushall", "scan 0", "dbsize"}) {
    EXPECT_THAT(node(sweep), StartsWith("-TRYAGAIN"));
  }
}

class SweepGuardTest : public testing::Test {
 protected:
  static constexpr NodeId kSelf{ServerId{1}, 0};
  static constexpr NodeId kOther{ServerId{2}, 0};

  // Gives every slot to `owner`, in a new epoch.
  void Give(NodeId owner, ServerState state = ServerState::kUp) {
    const MapVersion version = map_.version() + 1;
    CHECK(map_.Apply({.cluster = 9,
                      .to = version,
                      .servers = {{.id = owner.server, .state = state}},
                      .tablets = {{kAllSlots, static_cast<Epoch>(version), {owner}}}}));
    guard_.OnMapChanged(kSelf, map_, map_.tablets(), now_);
  }

  bool WarnsANewConnection(uint64_t host = 0) {
    SweepGuard::Known known = guard_.KnownToANewConnection(host);
    return guard_.TakeWarning(Sweep::kFlush, known);
  }

  Instant now_ = Instant{} + 1h;
  ClusterMap map_;
  SweepGuard guard_;
};

TEST_F(SweepGuardTest, AProcessThatStartsWithoutSlotsMayHaveReplacedAPrimary) {
  Give(kOther);
  EXPECT_TRUE(WarnsANewConnection());
  EXPECT_FALSE(WarnsANewConnection());
  EXPECT_TRUE(guard_.HasLostSince(/*tag=*/5, /*slot=*/0));
}

TEST_F(SweepGuardTest, AServerWithThisAddressStopsSweepsOnlyAsAPrimary) {
  const ServerInfo self{.id = kSelf.server};
  const ServerInfo other{.id = kOther.server};
  for (const Nodes& members : {Nodes{kSelf, kOther}, Nodes{kOther, kSelf}}) {
    const MapVersion version = map_.version() + 1;
    CHECK(map_.Apply({.cluster = 9,
                      .to = version,
                      .servers = {self, other},
                      .tablets = {{kAllSlots, static_cast<Epoch>(version), members}}}));
    guard_.LookForPredecessor(self, map_, now_);
    EXPECT_EQ(guard_.AwaitsFailover(), members.front() == kOther);
  }
}

TEST_F(SweepGuardTest, AnHeirOfAShutdownThatJoinsWithItsSlotsHasLostNone) {
  guard_.Inherit({kAllSlots});
  Give(kOther, ServerState::kStopping);
  Give(kSelf);
  EXPECT_FALSE(WarnsANewConnection());
}

TEST_F(SweepGuardTest, AProcessThatHasYetToJoinAfterAShutdownWarns) {
  guard_.Inherit({{5, 5}});
  Give(kOther, ServerState::kStopping);
  EXPECT_TRUE(WarnsANewConnection());
}

TEST_F(SweepGuardTest, AnHeirMayHaveBeenSweptInItsAncestorsTime) {
  guard_.Inherit({kAllSlots});
  Give(kSelf);
  EXPECT_FALSE(guard_.Advance(now_).by_scans);
}

TEST_F(SweepGuardTest, SlotsAreExpectedUntilTheirLossIsOld) {
  guard_.Inherit({{5, 5}});
  EXPECT_EQ(guard_.ExpectedSlots(), (std::vector{SlotRange{5, 5}}));
  Give(kSelf);
  Give(kOther);
  EXPECT_EQ(guard_.ExpectedSlots(), std::vector{kAllSlots});
  guard_.Advance(now_ + 11min);
  EXPECT_TRUE(guard_.ExpectedSlots().empty());
}

TEST_F(SweepGuardTest, AProcessThatJoinsWithoutSlotsAfterAShutdownWarnsThoughItGetsSome) {
  Give(kOther, ServerState::kStopping);
  Give({kSelf.server, 1});
  Give(kSelf);
  EXPECT_TRUE(WarnsANewConnection());
}

TEST_F(SweepGuardTest, AProcessThatRestartedAloneWarnsThoughItJoinsWithSlots) {
  Give(kOther);
  Give(kSelf);
  EXPECT_TRUE(WarnsANewConnection());
}

TEST_F(SweepGuardTest, ANewPrimaryMayBeUnknownToClients) {
  Give(kOther);
  Give(kSelf);
  EXPECT_FALSE(guard_.Advance(now_).by_scans);
  EXPECT_TRUE(guard_.Advance(now_ + 11min).by_scans);
}

TEST_F(SweepGuardTest, ALossCountsUntilItIsUndoneOrOld) {
  for (const NodeId owner : {kSelf, kOther, kSelf}) Give(owner);
  EXPECT_FALSE(WarnsANewConnection());
  Give(kOther);
  guard_.Advance(now_ + 11min);
  EXPECT_FALSE(WarnsANewConnection());
}

TEST_F(SweepGuardTest, EachHostIsWarnedOnce) {
  for (int loss = 0; loss < 2; ++loss) {
    Give(kSelf);
    Give(kOther);
    for (const uint64_t host : {1, 2}) EXPECT_TRUE(WarnsANewConnection(host));
    for (const uint64_t host : {1, 2}) EXPECT_FALSE(WarnsANewConnection(host));
  }
  // Too many to remember.
  for (uint64_t host = 3; host < 5000; ++host) WarnsANewConnection(host);
  EXPECT_FALSE(WarnsANewConnection(4999));
  Give(kSelf);
  Give(kOther);
  EXPECT_TRUE(WarnsANewConnection(4999));
}

// A known issue, so this is expected to fail.
TEST_F(SweepGuardTest, ASweepThatWasHeldUpForTenMinutesIsWarned) {
  Give(kSelf);
  SweepGuard::Known open_connection = guard_.KnownToANewConnection();
  Give(kOther);
  guard_.Advance(now_ + 11min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(guard_.TakeWarning(Sweep::kScan, open_connection)), "");
}

TEST_F(SweepGuardTest, AStandInWarnsOnlyIfAClientMayHaveSeenIt) {
  Give(kOther, ServerState::kDown);
  Give(kOther);
  WarnsANewConnection();
  for (const bool is_shown : {false, true}) {
    Give(kOther, ServerState::kDown);
    if (is_shown) guard_.OnMapShown();
    Give(kOther);
    EXPECT_EQ(WarnsANewConnection(), is_shown);
  }
}

TEST_F(SweepGuardTest, ANodeThatWasScannedSaysSoUntilAllScansHaveEnded) {
  Give(kSelf);
  guard_.OnSwept(Sweep::kScan);
  guard_.Advance(now_);
  guard_.OnScansGoOn(30s, now_ + 30s);
  // As from a new coordinator, or after a pause.
  guard_.OnScansGoOn(30s, now_ + 9min);
  EXPECT_FALSE(guard_.Advance(now_ + 18min).by_scans);
  EXPECT_TRUE(guard_.Advance(now_ + 18min).by_flushes);
  EXPECT_TRUE(guard_.Advance(now_ + 20min).by_scans);
}

TEST_F(SweepGuardTest, ALossCountsForScansUntilAllHaveEnded) {
  Give(kSelf);
  Give(kOther);
  const SweepGuard::Known older_connection{};
  const auto warns = [&](Sweep sweep, SweepGuard::Known known) {
    return guard_.TakeWarning(sweep, known);
  };
  for (Duration time = 1min; time < 1h; time += 1min) {
    guard_.OnScansGoOn(time, now_ + time);
    guard_.Advance(now_ + time);
  }
  EXPECT_FALSE(warns(Sweep::kFlush, older_connection));
  EXPECT_TRUE(warns(Sweep::kScan, guard_.KnownToANewConnection()));
  guard_.Advance(now_ + 61min);
  EXPECT_FALSE(warns(Sweep::kScan, guard_.KnownToANewConnection()));
  EXPECT_TRUE(warns(Sweep::kScan, older_connection));
  guard_.Advance(now_ + 71min);
  EXPECT_FALSE(warns(Sweep::kScan, older_connection));
}

// Slots left half an hour ago, the cluster has been scanned ever since, and host 1 has been warned.
class OldLoss : public SweepGuardTest {
 protected:
  void SetUp() override {
    Give(kSelf);
    Give(kOther);
    ASSERT_TRUE(WarnsAScan(1));
    for (Duration time = 1min; time <= 30min; time += 1min) {
      guard_.OnScansGoOn(time, now_ + time);
      guard_.Advance(now_ + time);
    }
  }

  bool WarnsAScan(uint64_t host) {
    SweepGuard::Known known = guard_.KnownToANewConnection(host);
    return guard_.TakeWarning(Sweep::kScan, known);
  }
};

TEST_F(OldLoss, FailsALongScanThatArrivesOnlyNowFromAnotherHost) {
  EXPECT_FALSE(WarnsAScan(1));
  EXPECT_TRUE(WarnsAScan(2));
  EXPECT_FALSE(WarnsAScan(2));
}

TEST_F(OldLoss, FailsNoNewHostOnceAllScansHaveRested) {
  guard_.Advance(now_ + 41min);
  EXPECT_FALSE(WarnsAScan(2));
}

// A known issue, so this is expected to fail. The node cannot tell these tries from long scans:
// see journal/bug-scans-from-new-addresses-keep-failing.md.
TEST_F(OldLoss, LetsAJobWithANewAddressForEachTryThrough) {
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(WarnsAScan(2) && WarnsAScan(3) && WarnsAScan(4)), "");
}

}  // namespace
}  // namespace gimbal
