#include <algorithm>
#include <cmath>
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

Summary DescribeEvents(std::span<const Period> periods) {
  Summary events = Summary::array();
  while (!periods.empty()) {
    const auto next = std::ranges::find(periods.subspan(1), kBefore, &Period::phase);
    const std::span<const Period> own(periods.begin(), next);
    periods = periods.subspan(own.size());
    const auto during = std::ranges::find(own, kDuring, &Period::phase);
    if (during == own.end()) continue;
    events.push_back({{"command", during->outcome.command},
                      {"at_seconds", Rounded(Seconds(during->start))},
                      {"seconds", Seconds(during->end - during->start)},
                      {"exit_code", during->outcome.exit_code},
                      {"output", DescribeOutput(during->outcome.output)},
                      {"phases", DescribePhases(own)}});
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

// By p99, among seconds that start at any window.
Summary WorstSecond(const Recording& recording, Series series) {
  const size_t span = std::max<size_t>(1s / recording.window, 1);
  Histogram worst;
  Duration worst_start{};
  for (size_t first = 0; first + span <= recording.windows.size(); ++first) {
    Histogram second;
    for (size_t i = first; i < first + span; ++i) second.Merge(recording.windows[i].series[series]);
    if (second.Quantile(0.99) <= worst.Quantile(0.99)) continue;
    worst = second;
    worst_start = recording.window * first;
  }
  Summary json = Describe(worst);
  json["at_seconds"] = Seconds(worst_start);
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
  const Summary events = DescribeEvents(recording.periods);
  return {{"wrong_answers", recording.wrong_answers},
          {"wrong_examples", recording.wrong_examples},
          {"failure_examples", recording.failure_examples},
          {"phases", DescribePhases(recording.periods)},
          {"p99_ratios_across_events", CompareEvents(events)},
          {"worst_second",
           {{"all", WorstSecond(recording, kAll)}, {"moving", WorstSecond(recording, kMoving)}}},
          {"timeline", DescribeWindows(recording)},
          {"events", events}};
}

}  // namespace gimbal::bench
