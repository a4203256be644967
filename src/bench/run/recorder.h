#pragma once

#include <mutex>
#include <ostream>

#include "bench/report/recording.h"
#include "bench/run/samples.h"

namespace gimbal::bench {

// Files each sample under the period and the window in which its request was due. Thread-safe.
class Recorder {
 public:
  // Nothing that is due before `start` counts, except a wrong answer.
  // `late` gets a line for each late auction.
  Recorder(Instant start, WallMs wall_start, Duration window, std::ostream& late);

  void Add(const Samples& samples);

  // The periods that begin from now on belong to another event.
  void NextEvent();
  void BeginPeriod(Phase phase);
  // Returns its length. The next one starts here, so that no request falls between the two.
  Duration EndPeriod(CommandOutcome outcome);

  Recording Finish();

 private:
  const Instant start_;
  std::mutex mutex_;
  std::ostream& late_;
  Recording recording_;
  size_t event_ = 0;
};

}  // namespace gimbal::bench
