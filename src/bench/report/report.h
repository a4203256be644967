#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "bench/report/recording.h"

namespace gimbal::bench {

using Summary = nlohmann::ordered_json;

// Percentiles and ratios; docs/benchmarks.md describes the fields. What is infinitely late is held
// as infinity, which JSON writes as null.
Summary Summarize(const Recording& recording);

std::string SummaryAsText(const Summary& summary);
std::string TimelineAsSvg(const Recording& recording);

inline double Microseconds(Duration duration) {
  return duration == Histogram::kForever ? std::numeric_limits<double>::infinity()
                                         : Seconds(duration) * 1e6;
}

}  // namespace gimbal::bench
