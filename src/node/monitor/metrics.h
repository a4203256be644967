#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/latency_counts.h"

namespace gimbal {

// One scrape's answer, built from figures that were copied beforehand. Names get "gimbal_" in
// front; those that end in "_total" are counters.
class Metrics {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // Starts with what every process says of itself.
  Metrics(const std::string& role, const std::string& name);

  template <typename Number>
    requires std::is_arithmetic_v<Number>
  void Add(std::string_view name, const char* help, Number value, Labels labels = {}) {
    AddNumber(name, help, static_cast<double>(value), std::move(labels));
  }
  void Add(std::string_view name, const char* help, Duration value, Labels labels = {}) {
    AddNumber(name, help, value / 1.0s, std::move(labels));
  }
  void Add(std::string_view name, const char* help, const LatencyCounts& counts,
           Labels labels = {});

  // In Prometheus's text format.
  std::string Text() const;

 private:
  void AddNumber(std::string_view name, const char* help, double value, Labels labels);
  prometheus::ClientMetric& AddSeries(std::string_view name, const char* help,
                                      prometheus::MetricType type, Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace gimbal
