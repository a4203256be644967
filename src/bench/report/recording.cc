#include "bench/report/recording.h"

#include <algorithm>
#include <iterator>
#include <nlohmann/json.hpp>

template <>
struct nlohmann::adl_serializer<gimbal::Duration> {
  static void to_json(json& out, gimbal::Duration duration) { out = duration.count(); }
  static void from_json(const json& in, gimbal::Duration& duration) {
    duration = gimbal::Duration{in.get<int64_t>()};
  }
};

// [forever count, finite max, [[bucket, count], ...]]
template <>
struct nlohmann::adl_serializer<gimbal::Histogram> {
  static void to_json(json& out, const gimbal::Histogram& histogram) {
    std::vector<std::pair<size_t, uint64_t>> used;
    for (size_t i = 0; i < histogram.buckets().size(); ++i) {
      if (histogram.buckets()[i] > 0) used.emplace_back(i, histogram.buckets()[i]);
    }
    out = json::array({histogram.forever_count(), histogram.finite_max(), used});
  }

  static void from_json(const json& in, gimbal::Histogram& histogram) {
    std::vector<uint64_t> buckets;
    for (const auto& [index, count] : in.at(2).get<std::map<uint16_t, uint64_t>>()) {
      buckets.resize(index);
      buckets.push_back(count);
    }
    histogram = {std::move(buckets), in.at(0).get<uint64_t>(), in.at(1).get<gimbal::Duration>()};
  }
};

namespace gimbal::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, series, counts, outage)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CommandOutcome, command, exit_code, output)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Period, phase, start, end, outcome, tally, event)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Recording, started, window, periods, windows,
                                                keys_read_back, wrong_answers, wrong_examples,
                                                failure_examples)

std::string Recording::Encode() const {
  return nlohmann::json(*this).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

absl::StatusOr<Recording> Recording::Decode(std::istream& input) try {
  // The library would cast a real to an integer, however large.
  bool has_reals = false;
  const auto json = nlohmann::json::parse(input, [&](int, auto, const nlohmann::json& value) {
    has_reals |= value.is_number_float();
    return true;
  });
  if (has_reals) return absl::DataLossError("it has a number that is not whole");
  auto recording = json.get<Recording>();
  if (recording.window <= 0ns) return absl::DataLossError("its windows have no length");
  return recording;
} catch (const nlohmann::json::exception& error) {
  return absl::DataLossError(error.what());
}

namespace {

void AddFaults(const Recording& from, Recording& to) {
  to.keys_read_back += from.keys_read_back;
  to.wrong_answers += from.wrong_answers;
  std::ranges::copy(from.wrong_examples, std::back_inserter(to.wrong_examples));
  std::ranges::copy(from.failure_examples, std::back_inserter(to.failure_examples));
}

}  // namespace

void Tally::Merge(const Tally& other) {
  for (size_t i = 0; i < series.size(); ++i) series[i].Merge(other.series[i]);
  for (size_t i = 0; i < counts.size(); ++i) counts[i] += other.counts[i];
  outage = std::max(outage, other.outage);
}

Period* Recording::PeriodAt(Duration time) {
  const auto next = std::ranges::upper_bound(periods, time, {}, &Period::start);
  return next == periods.begin() || time >= std::prev(next)->end ? nullptr : &*std::prev(next);
}

void Recording::Absorb(const Recording& other) {
  Duration middle = (other.started - started) * 1ms + other.window / 2;
  for (const Tally& tally : other.windows) {
    if (Period* period = PeriodAt(middle)) {
      period->tally.Merge(tally);
      const auto index = static_cast<size_t>(middle / window);
      if (index < windows.size()) windows[index].Merge(tally);
    }
    middle += other.window;
  }
  AddFaults(other, *this);
}

// The time between the two runs is left out, but for one window.
void Recording::Append(Recording later) {
  windows.emplace_back();
  const Duration offset = window * windows.size();
  const size_t first_event = periods.empty() ? 0 : periods.back().event + 1;
  for (Period& period : later.periods) {
    period.start += offset;
    period.end += offset;
    period.event += first_event;
    periods.push_back(std::move(period));
  }
  std::ranges::move(later.windows, std::back_inserter(windows));
  AddFaults(later, *this);
}

bool Recording::EndsBefore(const Recording& other) const {
  return window * windows.size() <= (other.started - started) * 1ms;
}

}  // namespace gimbal::bench
