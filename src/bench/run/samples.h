#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

#include "bench/report/recording.h"
#include "bench/run/caller.h"
#include "gimbal/client.h"

namespace gimbal::bench {

struct Sample {
  Instant due;
  Duration latency;
  Duration outage{};
  std::array<uint16_t, kCountCount> counts{};
  Series series;  // kReads, kWrites, kAuctions or kSendLag.
  bool moving = false;
};

// What held an auction up: the first of its reads that failed, or else its last.
struct LateAuction {
  Instant due;
  // Until that read ended.
  Duration waited;
  // Of that, the time before it was sent, and in which the generator looked at no socket.
  Duration own;
  Journey journey;
};

struct Samples {
  std::vector<Sample> samples;
  // Only if Plan::late_path is set.
  std::vector<LateAuction> late_auctions;
  uint64_t wrong_answers = 0;
  std::vector<std::string> wrong_examples;
  std::vector<std::string> failure_examples;
};

inline std::string_view WhyFailed(const client::Result& result) {
  return result.error.empty() ? "no answer in time" : result.error;
}

// Passes samples from a generator to the recorder, so that the generator never waits, allocates or
// touches a histogram. The two swap buffers whenever the recorder has emptied its own.
class SampleMailbox {
 public:
  SampleMailbox() {
    for (Samples* buffer : {&filling_, &posted_}) {
      buffer->samples.resize(kPrefaultedSamples);
      buffer->samples.clear();
    }
  }

  // For the generator.
  Samples& filling() { return filling_; }
  bool TryPost() {
    if (full_.load(std::memory_order_acquire)) return false;
    std::swap(filling_, posted_);
    full_.store(true, std::memory_order_release);
    return true;
  }

  // For the recorder.
  template <typename Consume>
  void Collect(Consume consume) {
    if (!full_.load(std::memory_order_acquire)) return;
    consume(posted_);
    posted_.samples.clear();
    posted_ = {.samples = std::move(posted_.samples)};
    full_.store(false, std::memory_order_release);
  }

 private:
  // A quarter of a second at full speed, in case the recorder is kept off its core.
  static constexpr size_t kPrefaultedSamples = 128 * 1024;

  Samples filling_;
  alignas(64) Samples posted_;
  std::atomic<bool> full_ = false;
};

}  // namespace gimbal::bench
