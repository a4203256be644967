#include "coordinator/watch/link_quality.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace gimbal::coordination {
namespace {

// A period in which four servers all talk to each other. `is_bad` picks the slow and lossy links.
std::map<ServerId, SpeedEvidence> Period(const std::function<bool(uint64_t, uint64_t)>& is_bad,
                                         uint64_t overloaded = 0) {
  LinkQuality quality;
  for (uint64_t from = 1; from <= 4; ++from) {
    LinkReport report{.overloaded = from == overloaded};
    for (uint64_t to = 1; to <= 4; ++to) {
      const bool bad = is_bad(std::min(from, to), std::max(from, to));
      report.links.push_back({ServerId{to}, {10, bad ? 200'000U : 1'000U, 1000, bad ? 20U : 0U}});
    }
    quality.Take(ServerId{from}, report);
  }
  return quality.EndPeriod();
}

TEST(LinkQuality, BlamesTheServerThatAllTheBadLinksShare) {
  for (const auto& [id, evidence] : Period([](uint64_t a, uint64_t) { return a == 1; })) {
    const bool is_bad = id == ServerId{1};
    EXPECT_EQ(evidence.round_trip, is_bad ? 20ms : 100us);
    EXPECT_EQ(evidence.loss, is_bad ? 0.02 : 0);
    EXPECT_EQ(JudgeSpeed(evidence, false), is_bad ? Speed::kSlow : Speed::kNormal);
  }
}

TEST(LinkQuality, BlamesNobodyForOneBadLink) {
  const auto period = Period([](uint64_t a, uint64_t b) { return a == 1 && b == 2; });
  ASSERT_EQ(period.size(), 4);
  for (const auto& [id, evidence] : period) EXPECT_EQ(JudgeSpeed(evidence, false), Speed::kNormal);
}

TEST(LinkQuality, BlamesARobbedMachineOnlyIfItFallsBehindAndTheOthersAreNotRobbed) {
  const auto speed_of_first = [](uint64_t sent, uint8_t stolen, uint8_t stolen_from_others) {
    LinkQuality quality;
    for (uint64_t from = 1; from <= 4; ++from) {
      LinkReport report{.sent_per_second = from == 1 ? sent : 50'000'000,
                        .percent_stolen = from == 1 ? stolen : stolen_from_others};
      for (uint64_t to = 1; to <= 4; ++to) {
        report.links.push_back({ServerId{to}, {10, from == 1 || to == 1 ? 200'000U : 80'000U}});
      }
      quality.Take(ServerId{from}, report);
    }
    return JudgeSpeed(quality.EndPeriod().at(ServerId{1}), false);
  };
  EXPECT_EQ(speed_of_first(33'000'000, 50, 9), Speed::kSlow);
  EXPECT_EQ(speed_of_first(45'000'000, 50, 9), Speed::kNormal);
  EXPECT_EQ(speed_of_first(33'000'000, 30, 9), Speed::kNormal);
  EXPECT_EQ(speed_of_first(33'000'000, 50, 50), Speed::kNormal);
}

TEST(LinkQuality, SaysNothingOfAnOverloadedServer) {
  const auto period = Period([](uint64_t a, uint64_t) { return a == 1; }, 1);
  EXPECT_EQ(period.size(), 3);
  EXPECT_FALSE(period.contains(ServerId{1}));
}

}  // namespace
}  // namespace gimbal::coordination
