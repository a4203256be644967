#include "node/monitor/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <cmath>

#include "base/version.h"
#include "node/monitor/process_usage.h"

namespace gimbal {

using prometheus::MetricType;

Metrics::Metrics(const std::string& role, const std::string& name) {
  Add("build_info", "Always 1; the labels say what this process is.", 1,
      {{"role", role}, {"name", name}, {"version", std::string(ProgramVersion())}});

  // Under the names that stock dashboards know.
  const ProcessUsage usage = MeasureProcess();
  const double cpu_seconds = (usage.user_time + usage.system_time) / 1.0s;
  families_.push_back({"process_cpu_seconds_total",
                       "CPU time of all its threads.",
                       MetricType::Counter,
                       {{.counter = {cpu_seconds}}}});
  families_.push_back({"process_resident_memory_bytes",
                       "Its resident memory.",
                       MetricType::Gauge,
                       {{.gauge = {static_cast<double>(usage.resident_bytes)}}}});
}

prometheus::ClientMetric& Metrics::AddSeries(std::string_view name, const char* help,
                                             MetricType type, Labels labels) {
  const std::string full_name = "gimbal_" + std::string(name);
  auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
  if (family == families_.end()) family = families_.insert(family, {full_name, help, type});
  family->metric.push_back({.label = std::move(labels)});
  return family->metric.back();
}

void Metrics::AddNumber(std::string_view name, const char* help, double value, Labels labels) {
  if (name.ends_with("_total")) {
    AddSeries(name, help, MetricType::Counter, std::move(labels)).counter.value = value;
  } else {
    AddSeries(name, help, MetricType::Gauge, std::move(labels)).gauge.value = value;
  }
}

void Metrics::Add(std::string_view name, const char* help, const LatencyCounts& counts,
                  Labels labels) {
  auto& histogram = AddSeries(name, help, MetricType::Histogram, std::move(labels)).histogram;
  histogram.sample_sum = counts.sum() / 1.0s;
  const auto& edges = LatencyCounts::kEdges;
  for (size_t i = 0; i < counts.buckets().size(); ++i) {
    histogram.sample_count += counts.buckets()[i];
    const auto edge = i < edges.size() ? static_cast<double>(edges[i] / 1us) / 1e6 : HUGE_VAL;
    histogram.bucket.push_back({histogram.sample_count, edge});
  }
}

std::string Metrics::Text() const { return prometheus::TextSerializer().Serialize(families_); }

}  // namespace gimbal
