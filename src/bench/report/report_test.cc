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
  const size_t event =
      recording.periods.empty() ? 0 : recording.periods.back().event + (phase == kBefore);
  recording.periods.push_back({phase, start, start + 1s, {"move", 0, output}, tally, event});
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

TEST(Summary, ASpikeThatAMovesOwnP99HidesShowsInItsWorstStretch) {
  Recording recording{.window = 200ms, .periods = {{.phase = kDuring, .end = 4s}}};
  recording.windows.resize(25);
  for (size_t window = 0; window < 25; ++window) {
    for (int i = 0; i < 100; ++i) {
      const Duration latency = window == 23 ? 90ms : window == 7 && i < 10 ? 20ms : 1ms;
      recording.windows[window].series[kAll].Record(latency);
    }
    if (window < 20) recording.periods[0].tally.Merge(recording.windows[window]);
  }
  const Summary during = Summarize(recording)["events"][0]["phases"]["during"]["all"];
  EXPECT_NEAR(during["p99_us"], 1000, 20);
  EXPECT_NEAR(during["worst_p99_us"], 20'000, 400);
}

TEST(Recording, ALaterRunsEventsArePooledWithThoseOfTheSameCommand) {
  Recording later{.started = 60'000, .window = 1s};
  AddSecond(later, kBefore, 1ms);
  AddSecond(later, kDuring, 40ms);
  AddSecond(later, kBefore, 1ms);
  AddSecond(later, kDuring, 70ms);
  later.periods.back().outcome.command = "drain";
  Recording joined = ThreeEvents();
  ASSERT_TRUE(joined.EndsBefore(later));
  joined.Append(later);

  const Summary summary = Summarize(joined);
  EXPECT_EQ(summary["events"].size(), 5);
  const Summary& moves = summary["phases_by_command"]["move"]["during"]["all"];
  EXPECT_EQ(moves["count"], 400);
  EXPECT_NEAR(moves["p99_us"], 40'000, 800);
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
