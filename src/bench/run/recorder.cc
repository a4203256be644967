#include "bench/run/recorder.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "client/net/reactor.h"

namespace gimbal::bench {
namespace {

constexpr size_t kExamplesMax = 5;

void AddTo(Tally& tally, const Sample& sample) {
  tally.series[sample.series].Record(sample.latency);
  if (sample.series == kReads || sample.series == kWrites) {
    tally.series[kAll].Record(sample.latency);
  }
  if (sample.moving) tally.series[kMoving].Record(sample.latency);
  for (size_t i = 0; i < kCountCount; ++i) tally.counts[i] += sample.counts[i];
  tally.outage = std::max(tally.outage, sample.outage);
}

void KeepExamples(const std::vector<std::string>& examples, std::vector<std::string>& kept) {
  for (const std::string& example : examples) {
    if (kept.size() < kExamplesMax && std::ranges::count(kept, example) == 0) {
      kept.push_back(example);
    }
  }
}

std::string LineOf(const LateAuction& late, double due_unix_seconds) {
  const nlohmann::ordered_json line = {{"due", due_unix_seconds},
                                       {"waited_us", late.waited / 1us},
                                       {"own_us", late.own / 1us},
                                       {"server", late.journey.server},
                                       {"detour", Journey::kDetourNames[late.journey.detour]},
                                       {"trouble", late.journey.trouble}};
  return line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace

// The last period is always open, and unmeasured until BeginPeriod() names it.
Recorder::Recorder(Instant start, WallMs wall_start, Duration window, std::ostream& late)
    : start_(start),
      late_(late),
      recording_{.started = wall_start, .window = window, .periods = {{.end = Duration::max()}}} {}

void Recorder::Add(const Samples& samples) {
  const std::scoped_lock lock(mutex_);
  for (const Sample& sample : samples.samples) {
    const Duration time = sample.due - start_;
    Period* period = recording_.PeriodAt(time);
    if (period == nullptr) continue;
    const auto window = static_cast<size_t>(time / recording_.window);
    if (window >= recording_.windows.size()) recording_.windows.resize(window + 1);
    AddTo(period->tally, sample);
    AddTo(recording_.windows[window], sample);
  }
  for (const LateAuction& late : samples.late_auctions) {
    if (late.due < start_) continue;
    late_ << LineOf(late, Seconds(recording_.started * 1ms + (late.due - start_)));
  }
  recording_.wrong_answers += samples.wrong_answers;
  KeepExamples(samples.wrong_examples, recording_.wrong_examples);
  KeepExamples(samples.failure_examples, recording_.failure_examples);
}

void Recorder::NextEvent() {
  const std::scoped_lock lock(mutex_);
  ++event_;
}

void Recorder::BeginPeriod(Phase phase) {
  const std::scoped_lock lock(mutex_);
  recording_.periods.back().phase = phase;
  recording_.periods.back().event = event_;
}

Duration Recorder::EndPeriod(CommandOutcome outcome) {
  const std::scoped_lock lock(mutex_);
  // Read under the lock, so that no sample that is due later has been filed yet.
  const Duration now = client::Reactor::Now() - start_;
  Period& period = recording_.periods.back();
  period.end = now;
  period.outcome = std::move(outcome);
  const Duration length = period.end - period.start;
  recording_.periods.push_back({.start = now, .end = Duration::max()});
  return length;
}

Recording Recorder::Finish() {
  const std::scoped_lock lock(mutex_);
  recording_.windows.resize(
      static_cast<size_t>(recording_.periods.back().start / recording_.window));
  recording_.periods.pop_back();
  return std::move(recording_);
}

}  // namespace gimbal::bench
