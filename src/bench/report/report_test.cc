#include "bench/report/report.h"

#include <gmock/gmock.h>

#include <cmath>
#include <sstream>

namespace gimbal::bench {
namespace {

// Adds a second in which 100 requests took this long.
void AddSecond(Recording& recording, Phase phase, Duration latency, std::string output = "") {
  Tally tally;
  for (int i = 0; i < 100; ++i) tally.series[kAll].Record(latency);
  const Duration start = recording.windows.size() * 1s;
  recording.periods.push_back({phase, start, start + 1s, {"move", 0, output}, tally});
  recording.windows.push_back(tally);
}

Recording ThreeEvents() {
  Recording recording{.started = 5000, .window = 1s};
  for (const Duration latency : {2ms, 9ms, 3ms}) {
    AddSecond(recording, kBefore, 1ms);
    AddSecond(recording, kDuring, latency, "progress\n{\"bytes\": 7}\n");
    AddSecond(recording, kControl, 1ms);
  }
  return recording;
}

TEST(Summary, GivesPooledMedianAndWorstRatios) {
  const Summary summary = Summarize(ThreeEvents());
  EXPECT_NEAR(summary["phases"]["during"]["ratios"]["all"]["p99"], 9, 0.1);
  EXPECT_NEAR(summary["phases"]["control"]["ratios"]["all"]["p99"], 1, 0.1);
  EXPECT_NEAR(summary["p99_ratios_across_events"]["during"]["all"]["median"], 3, 0.1);
  EXPECT_NEAR(summary["p99_ratios_across_events"]["during"]["all"]["worst"], 9, 0.1);
  EXPECT_EQ(summary["worst_second"]["all"]["at_seconds"], 4);
  EXPECT_EQ(summary["events"][2]["output"]["bytes"], 7);
}

TEST(Summary, FailedRequestsAreInfinitelyLate) {
  Recording recording = ThreeEvents();
  AddSecond(recording, kBefore, 1ms);
  AddSecond(recording, kDuring, Histogram::kForever);
  const Summary summary = Summarize(recording);
  EXPECT_TRUE(std::isinf(summary["phases"]["during"]["ratios"]["all"]["p99"].get<double>()));
  EXPECT_EQ(summary["phases"]["during"]["served_per_second"], 75);
  EXPECT_THAT(SummaryAsText(summary), testing::HasSubstr("infx"));
  EXPECT_THAT(TimelineAsSvg(recording), testing::Not(testing::ContainsRegex("inf|nan")));
}

TEST(Recording, AnotherMachinesWindowsFallIntoThePeriodsOfTheirTime) {
  Recording other{.started = 6000, .window = 1s, .wrong_answers = 1};
  AddSecond(other, kBefore, 50ms);
  std::istringstream saved(other.Encode());
  Recording merged = ThreeEvents();
  merged.Absorb(Recording::Decode(saved).value());

  const Summary summary = Summarize(merged);
  const Summary& first_event = summary["events"][0]["phases"];
  EXPECT_EQ(first_event["before"]["all"]["count"], 100);
  EXPECT_EQ(first_event["during"]["all"]["count"], 200);
  EXPECT_NEAR(first_event["during"]["all"]["p99_us"], 50'000, 800);
  EXPECT_EQ(summary["wrong_answers"], 1);
}

}  // namespace
}  // namespace gimbal::bench
