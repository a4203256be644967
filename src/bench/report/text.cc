#include <fmt/format.h>

#include <cmath>

#include "bench/report/report.h"

namespace gimbal::bench {
namespace {

std::string Latency(double microseconds) {
  if (std::isinf(microseconds)) return "failed";
  if (microseconds < 10'000) return fmt::format("{:.0f}us", microseconds);
  return fmt::format("{:.1f}ms", microseconds / 1000);
}

std::string Ratio(const Summary& json, const std::string& path) {
  const Summary::json_pointer pointer(path);
  return json.contains(pointer) ? fmt::format("{:.2f}x", json[pointer].get<double>()) : "";
}

std::string EventTable(const Summary& events) {
  if (events.empty()) return "";
  constexpr auto kRow = "{:>8} {:>8} {:>8} {:>8} {:>8} {:>9}  {}\n";
  std::string text =
      fmt::format(kRow, "at", "took", "p99 all", "moving", "control", "longest", "event");
  for (const Summary& event : events) {
    const Summary& phases = event["phases"];
    text += fmt::format(kRow, fmt::format("{:.1f}s", event["at_seconds"].get<double>()),
                        fmt::format("{:.3f}s", event["seconds"].get<double>()),
                        Ratio(phases, "/during/ratios/all/p99"),
                        Ratio(phases, "/during/ratios/moving/p99"),
                        Ratio(phases, "/control/ratios/all/p99"),
                        Latency(phases.value(Summary::json_pointer("/during/all/max_us"), 0.0)),
                        event["command"].get<std::string>());
  }
  return text + "\n";
}

std::string LatencyTable(const Summary& summary) {
  constexpr auto kRow = "{:<9}{:<8}{:>11}{:>8}{:>9}{:>9}{:>9}{:>9}{:>11}{:>8}{:>8}\n";
  const bool compared = !summary["events"].empty();
  std::string text =
      fmt::format(kRow, "", "", "requests", "failed", "p50", "p99", "p99.9", "max",
                  compared ? "p99 pooled" : "", compared ? "median" : "", compared ? "worst" : "");
  for (const std::string series : kSeriesNames) {
    std::string label = series;
    for (const auto& [name, phase] : summary["phases"].items()) {
      if (!phase.contains(series)) continue;
      const Summary& row = phase[series];
      const std::string across = fmt::format("/p99_ratios_across_events/{}/{}", name, series);
      text += fmt::format(kRow, std::exchange(label, ""), compared ? name : "",
                          row["count"].get<uint64_t>(), row["failed"].get<uint64_t>(),
                          Latency(row["p50_us"]), Latency(row["p99_us"]), Latency(row["p999_us"]),
                          Latency(row["max_us"]), Ratio(phase, "/ratios/" + series + "/p99"),
                          Ratio(summary, across + "/median"), Ratio(summary, across + "/worst"));
    }
  }
  return text + "\n";
}

std::string PhaseTable(const Summary& summary) {
  constexpr auto kRow = "{:<8}{:>9}{:>10}{:>10}";
  std::string text = fmt::format(kRow, "", "seconds", "served/s", "outage");
  for (const char* count : kCountNames) text += fmt::format("  {:>9}", count);
  for (const auto& [name, phase] : summary["phases"].items()) {
    text += "\n" + fmt::format(kRow, summary["events"].empty() ? "" : name,
                               phase["seconds"].get<double>(),
                               phase["served_per_second"].get<uint64_t>(),
                               Latency(phase["outage_ms"].get<double>() * 1000));
    for (const char* count : kCountNames) text += fmt::format("  {:>9}", phase[count].dump());
  }
  return text + "\n\n";
}

}  // namespace

std::string SummaryAsText(const Summary& summary) {
  std::string text = EventTable(summary["events"]) + LatencyTable(summary) + PhaseTable(summary);
  for (const auto& [series, second] : summary["worst_second"].items()) {
    if (second["count"] == 0) continue;
    text += fmt::format("worst second, {}: p99 {} at {:.1f}s\n", series, Latency(second["p99_us"]),
                        second["at_seconds"].get<double>());
  }
  for (const std::string example : summary["failure_examples"]) text += "failed: " + example + "\n";
  for (const std::string example : summary["wrong_examples"]) text += "WRONG: " + example + "\n";
  return text + fmt::format("wrong answers: {}\n", summary["wrong_answers"].get<uint64_t>());
}

}  // namespace gimbal::bench
