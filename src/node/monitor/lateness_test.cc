#include "node/monitor/lateness.h"

#include <gtest/gtest.h>

#include <numeric>

namespace gimbal {
namespace {

class LatenessTest : public testing::Test, private Clock {
 protected:
  static LatencyReport Reads(uint64_t quick, uint64_t late) {
    LatencyReport report;
    report.requests.Record(100us, quick);
    report.requests.Record(40ms, late);
    return report;
  }

  // Returns the spells that end meanwhile.
  std::vector<std::string> Pass(Duration length, const LatencyReport& of_s2) {
    std::vector<std::string> spells;
    for (Duration passed{}; passed < length; passed += 1s) {
      lateness_.Take("s1", Reads(1000, 0));
      lateness_.Take("s2", of_s2);
      passed_ += 1s;
      if (auto spell = lateness_.Advance()) spells.push_back(*std::move(spell));
    }
    return spells;
  }

  Instant Now() const override { return Instant() + passed_; }
  WallMs WallNow() const override { return passed_ / 1ms; }

  Duration passed_{};
  Lateness lateness_{*this};
};

TEST_F(LatenessTest, ASpellNamesTheServerItsCostliestRequestAndWhatWasGivenUp) {
  LatencyReport report = Reads(900, 100);
  report.costliest = {"hgetall big\n", "10.0.0.5:1234 (job)", 30ms};
  report.given_up = 2;
  EXPECT_TRUE(Pass(15s, report).empty());
  EXPECT_EQ(
      Pass(10s, Reads(0, 0)),
      std::vector<std::string>{
          "for 15 s, 1500 reads were over 10 ms in a server: 1500 at s2, with a p99 of 47 ms, "
          "while it ran `hgetall big\\n` for 10.0.0.5:1234 (job). Gateways gave up on 30"});
}

TEST_F(LatenessTest, AFewLateReadsAndLateWritesMakeNoSpell) {
  LatencyReport writes = Reads(1000, 100);
  writes.replicated.Record(40ms, 100);
  for (const LatencyReport& report : {Reads(100, 4), Reads(100'000, 50), writes, Reads(9, 0)}) {
    EXPECT_TRUE(Pass(10s, report).empty());
  }
}

TEST_F(LatenessTest, TroubleThatLastsIsToldEachMinute) {
  EXPECT_EQ(Pass(3min, Reads(0, 10)).size(), 3U);
}

TEST_F(LatenessTest, ASpellIsShownForHoursWithItsServerFirst) {
  Pass(15s, Reads(900, 100));
  Pass(5h, Reads(1000, 0));
  const auto late_in_all = [&] {
    const std::vector<uint64_t> late = lateness_.Show()["servers"][0]["late"];
    return std::accumulate(late.begin(), late.end(), uint64_t{0});
  };
  EXPECT_EQ(lateness_.Show()["servers"][0]["name"], "s2");
  EXPECT_EQ(lateness_.Show()["spells"].size(), 1U);
  EXPECT_EQ(late_in_all(), 1500U);

  Pass(2h, Reads(1000, 0));
  EXPECT_EQ(late_in_all(), 0U);
  EXPECT_EQ(lateness_.Show()["minutes"].size(), Lateness::kMinutesKept + 1);
}

}  // namespace
}  // namespace gimbal
