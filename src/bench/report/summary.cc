#include <algorithm>
#include <cmath>
#include <map>
#include <span>

#include "bench/report/report.h"

namespace gimbal::bench {
namespace {

constexpr std::array<std::pair<const char*, double>, 3> kQuantiles = {
    {{"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}}};

double Rounded(double number) { return std::round(number * 1000) / 1000; }

Summary Describe(const Histogram& histogram) {
  Summary json = {{"count", histogram.count()}, {"failed", histogram.forever_count()}};
  for (const auto& [name, fraction] : kQuantiles) {
    json[std::string(name) + "_us"] = Rounded(Microseconds(histogram.Quantile(fraction)));
  }
  json["max_us"] = Rounded(Microseconds(histogram.max()));
  return json;
}

Summary Describe(const Tally& tally, Duration length) {
  const uint64_t served = tally.series[kAll].count() - tally.series[kAll].forever_count();
  Summary json = {{"seconds", Rounded(Seconds(length))},
                  {"served_per_second", std::round(static_cast<double>(served) / Seconds(length))},
                  {"outage_ms", Rounded(Seconds(tally.outage) * 1e3)}};
  for (size_t i = 0; i < kCountCount; ++i) json[kCountNames[i]] = tally.counts[i];
  for (size_t i = 0; i < kSeriesCount; ++i) {
    if (tally.series[i].count() > 0) json[kSeriesNames[i]] = Describe(tally.series[i]);
  }
  return json;
}

Summary Ratios(const Tally& tally, const Tally& before) {
  Summary json = Summary::object();
  for (size_t i = 0; i < kSendLag; ++i) {
    if (tally.series[i].count() == 0 || before.series[i].count() == 0) continue;
    for (const auto& [name, fraction] : kQuantiles) {
      const double base = Microseconds(before.series[i].Quantile(fraction));
      const double ratio = Microseconds(tally.series[i].Quantile(fraction)) / base;
      // Against a base that itself failed, nothing may look good.
      json[kSeriesNames[i]][name] = std::isinf(base) ? base : Rounded(ratio);
    }
  }
  return json;
}

// The periods pooled by phase, each phase with its ratios to kBefore.
Summary DescribePhases(std::span<const Period> periods) {
  std::array<Tally, kPhaseNames.size()> tallies;
  std::array<Duration, kPhaseNames.size()> lengths{};
  for (const Period& period : periods) {
    if (period.phase >= kUnmeasured) continue;
    tallies[period.phase].Merge(period.tally);
    lengths[period.phase] += period.end - period.start;
  }
  Summary json = Summary::object();
  for (size_t phase = 0; phase < tallies.size(); ++phase) {
    if (lengths[phase] == 0ns) continue;
    Summary& described = json[kPhaseNames[phase]] = Describe(tallies[phase], lengths[phase]);
    if (phase != kBefore) described["ratios"] = Ratios(tallies[phase], tallies[kBefore]);
  }
  return json;
}

// A command's output as JSON if it is that, or ends with a line that is.
Summary DescribeOutput(std::string_view output) {
  output = output.substr(0, output.find_last_not_of('\n') + 1);
  for (const std::string_view text : {output, output.substr(output.rfind('\n') + 1)}) {
    if (Summary::accept(text)) return Summary::parse(text);
  }
  return output;
}

struct Stretch {
  Histogram latencies;
  Duration start{};
};

// The stretch of this length with the highest p99, among those that start at any of the windows.
Stretch WorstStretch(std::span<const Tally> windows, Duration window, Series series,
                     Duration length) {
  const size_t span = std::max<size_t>(length / window, 1);
  Stretch worst;
  for (size_t first = 0; first + span <= windows.size(); ++first) {
    Histogram latencies;
    for (const Tally& tally : windows.subspan(first, span)) latencies.Merge(tally.series[series]);
    if (latencies.Quantile(0.99) <= worst.latencies.Quantile(0.99)) continue;
    worst = {std::move(latencies), window * first};
  }
  return worst;
}

// Gives each series the p99 of the period's worst second, or of its worst 200 ms if it is short.
void AddWorstStretch(const Recording& recording, const Period& period, Summary& described) {
  const Duration length = period.end - period.start < 5s ? 200ms : 1s;
  const size_t end = std::min<size_t>(period.end / recording.window + 1, recording.windows.size());
  const size_t first = std::min<size_t>(period.start / recording.window, end);
  const auto windows = std::span(recording.windows).subspan(first, end - first);
  for (const Series series : {kAll, kMoving, kWrites, kAuctions}) {
    if (period.tally.series[series].count() == 0) continue;
    const Stretch worst = WorstStretch(windows, recording.window, series, length);
    described[kSeriesNames[series]]["worst_p99_us"] = Rounded(Microseconds(
        std::max(worst.latencies.Quantile(0.99), period.tally.series[series].Quantile(0.99))));
  }
}

std::vector<std::span<const Period>> SplitIntoEvents(std::span<const Period> periods) {
  std::vector<std::span<const Period>> events;
  while (!periods.empty()) {
    const auto next = std::ranges::find_if(
        periods, [&](const Period& period) { return period.event != periods.front().event; });
    const std::span<const Period> own(periods.begin(), next);
    periods = periods.subspan(own.size());
    if (std::ranges::count(own, kDuring, &Period::phase) > 0) events.push_back(own);
  }
  return events;
}

Summary PoolByCommand(const Recording& recording) {
  std::map<std::string, std::vector<Period>> pools;
  for (const std::span<const Period> own : SplitIntoEvents(recording.periods)) {
    auto& pool = pools[std::ranges::find(own, kDuring, &Period::phase)->outcome.command];
    pool.insert(pool.end(), own.begin(), own.end());
  }
  Summary json = Summary::object();
  for (const auto& [command, periods] : pools) json[command] = DescribePhases(periods);
  return json;
}

Summary DescribeEvents(const Recording& recording) {
  Summary events = Summary::array();
  for (const std::span<const Period> own : SplitIntoEvents(recording.periods)) {
    const auto during = std::ranges::find(own, kDuring, &Period::phase);
    Summary phases = DescribePhases(own);
    for (const Period& period : own) {
      if (period.phase >= kUnmeasured || period.end == period.start) continue;
      Summary& described = phases[kPhaseNames[period.phase]];
      described["at_seconds"] = Rounded(Seconds(period.start));
      AddWorstStretch(recording, period, described);
    }
    events.push_back({{"command", during->outcome.command},
                      {"at_seconds", Rounded(Seconds(during->start))},
                      {"seconds", Seconds(during->end - during->start)},
                      {"exit_code", during->outcome.exit_code},
                      {"output", DescribeOutput(during->outcome.output)},
                      {"phases", std::move(phases)}});
  }
  return events;
}

// For each phase and series, the median and the worst of the events' own p99 ratios.
Summary CompareEvents(const Summary& events) {
  Summary json = Summary::object();
  for (const std::string phase : kPhaseNames) {
    for (const std::string series : kSeriesNames) {
      const Summary::json_pointer path("/phases/" + phase + "/ratios/" + series + "/p99");
      std::vector<double> ratios;
      for (const Summary& event : events) {
        if (event.contains(path)) ratios.push_back(event[path]);
      }
      if (ratios.empty()) continue;
      std::ranges::sort(ratios);
      json[phase][series] = {{"median", ratios[ratios.size() / 2]}, {"worst", ratios.back()}};
    }
  }
  return json;
}

Summary WorstSecond(const Recording& recording, Series series) {
  const Stretch worst = WorstStretch(recording.windows, recording.window, series, 1s);
  Summary json = Describe(worst.latencies);
  json["at_seconds"] = Seconds(worst.start);
  return json;
}

// The p99 of every window, for those who draw their own pictures.
Summary DescribeWindows(const Recording& recording) {
  Summary json = {{"window_seconds", Seconds(recording.window)}};
  for (const Tally& window : recording.windows) {
    for (const Series series : {kAll, kMoving}) {
      json[kSeriesNames[series]].push_back(
          Rounded(Microseconds(window.series[series].Quantile(0.99))));
    }
  }
  return json;
}

}  // namespace

Summary Summarize(const Recording& recording) {
  const Summary events = DescribeEvents(recording);
  return {{"wrong_answers", recording.wrong_answers},
          {"keys_read_back", recording.keys_read_back},
          {"wrong_examples", recording.wrong_examples},
          {"failure_examples", recording.failure_examples},
          {"phases", DescribePhases(recording.periods)},
          {"phases_by_command", PoolByCommand(recording)},
          {"p99_ratios_across_events", CompareEvents(events)},
          {"worst_second",
           {{"all", WorstSecond(recording, kAll)}, {"moving", WorstSecond(recording, kMoving)}}},
          {"timeline", DescribeWindows(recording)},
          {"events", events}};
}

}  // namespace gimbal::bench
