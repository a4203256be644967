#pragma once

#include <mutex>

#include "transfer/transfer.h"

namespace gimbal::transfer {

// Adds up what several threads have done, and shows it.
class Progress {
 public:
  explicit Progress(const Options& options) : options_(options) {}

  // `share` is of the whole work.
  void Add(double share, uint64_t records = 0, uint64_t bytes = 0) {
    const std::scoped_lock lock(mutex_);
    tally_.records += records;
    tally_.bytes += bytes;
    options_.on_progress(done_ += share, tally_);
  }

  // Once the threads have ended.
  const Tally& tally() const { return tally_; }

 private:
  const Options& options_;
  std::mutex mutex_;
  double done_ = 0;
  Tally tally_;
};

}  // namespace gimbal::transfer
