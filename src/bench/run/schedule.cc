#include "bench/run/schedule.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstdio>
#include <iostream>
#include <thread>

namespace gimbal::bench {
namespace {

// popen() does not copy the address space, as fork() would, so the generators never notice it.
CommandOutcome Execute(const std::string& command, size_t event) {
  CommandOutcome outcome{.command = command, .exit_code = 127};
  FILE* pipe = popen(fmt::format("export EVENT={}; {}", event, command).c_str(), "re");
  if (pipe == nullptr) return outcome;
  char buffer[4096];
  while (const size_t size = std::fread(buffer, 1, sizeof buffer, pipe)) {
    outcome.output.append(buffer, size);
  }
  const int status = pclose(pipe);
  outcome.exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  return outcome;
}

class Conductor {
 public:
  explicit Conductor(Recorder& recorder) : recorder_(recorder) {}

  void Wait(Phase phase, Duration length) {
    recorder_.BeginPeriod(phase);
    std::this_thread::sleep_for(length);
    recorder_.EndPeriod({});
  }

  bool RunEvent(const Schedule& schedule, const std::string& command) {
    Wait(kBefore, schedule.before);
    const Duration length = Run(kDuring, command);
    if (schedule.settle.empty()) {
      Wait(kAfter, schedule.after);
    } else {
      Run(kAfter, schedule.settle);
    }
    if (!schedule.reset.empty()) Run(kUnmeasured, schedule.reset);
    // As long as the event, and a process too: it differs only in that nothing happens.
    if (schedule.control) Run(kControl, fmt::format("sleep {:.4f}", Seconds(length)));
    ++event_;
    recorder_.NextEvent();
    return !failed_;
  }

 private:
  Duration Run(Phase phase, const std::string& command) {
    recorder_.BeginPeriod(phase);
    CommandOutcome outcome = Execute(command, event_);
    failed_ |= outcome.exit_code != 0;
    return recorder_.EndPeriod(std::move(outcome));
  }

  Recorder& recorder_;
  size_t event_ = 0;
  bool failed_ = false;
};

// Each line is `event NAME`, `rate KEYS_PER_SECOND`, a phase's name, or `unmeasured`.
absl::Status FollowStandardInput(Recorder& recorder, std::atomic<double>& rate) {
  std::cout << "ready\n" << std::flush;
  std::string event;
  for (std::string line; std::getline(std::cin, line);) {
    double number = 0;
    if (line.starts_with("rate ") && absl::SimpleAtod(line.substr(5), &number) && number > 0) {
      rate = number;
      continue;
    }
    recorder.EndPeriod({.command = event});
    const auto phase = std::ranges::find(kPhaseNames, line) - kPhaseNames.begin();
    if (line.starts_with("event ")) {
      event = line.substr(6);
      recorder.NextEvent();
    } else if (phase == kUnmeasured && line != "unmeasured") {
      return absl::InvalidArgumentError(fmt::format("--driven does not understand '{}'", line));
    }
    recorder.BeginPeriod(static_cast<Phase>(phase));
  }
  recorder.EndPeriod({.command = event});
  return absl::OkStatus();
}

void FollowEvents(const Schedule& schedule, Recorder& recorder) {
  Conductor conductor(recorder);
  if (schedule.events.empty()) return conductor.Wait(kBefore, schedule.duration);
  for (size_t round = 0; round < schedule.repeat; ++round) {
    for (const std::string& command : schedule.events) {
      if (!conductor.RunEvent(schedule, command)) return;
    }
  }
}

}  // namespace

absl::Status Follow(const Schedule& schedule, Recorder& recorder, std::atomic<double>& rate) {
  if (schedule.driven) return FollowStandardInput(recorder, rate);
  FollowEvents(schedule, recorder);
  return absl::OkStatus();
}

}  // namespace gimbal::bench
