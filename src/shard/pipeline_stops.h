#pragma once

// Stock libraries repeat a request that was turned away, and do not tell their callers. So whatever
// was pipelined behind it, and depends on it, must be turned away too, or the repeat would come
// after it. See journal/a-pipeline-stops-at-its-first-refusal.md.

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/error_codes.h"
#include "base/time.h"
#include "command/request_parser.h"

namespace gimbal {

// Where a request stands in its connection's input, and what its client may have known by then.
struct InputPlace {
  // Counted from 1.
  uint64_t number = 0;
  // How many replies had left when the input last paused, and when it last did so for about as
  // long as TRYAGAIN asks.
  uint64_t answered = 0;
  uint64_t answered_before_rest = 0;
  // The sum of those pauses.
  Duration silence{};

  // It came before the reply to the one before it had left.
  bool IsPipelined() const { return answered + 1 < number; }
};

// Follows one connection's input. That pauses when all that has come has been taken, and ends with
// a whole request.
class InputPlaces {
 public:
  // `unanswered` of the requests so far have no reply in the output.
  void BeginInput(Instant arrived, size_t unanswered);
  void BeginPause(Instant now) { paused_at_ = now; }
  const InputPlace& Next() {
    ++last_.number;
    return last_;
  }
  const InputPlace& last() const { return last_; }

 private:
  InputPlace last_;
  std::optional<Instant> paused_at_;
};

// The refusals of one connection that may still stop later requests. Any thread may use it.
//
// A refused write stops all later requests on its subject, and a refused read stops the writes.
// They get the same reply. Nothing marks the end of a pipeline, so a stop lasts until its reply has
// left and the input has paused, for `pause` in all; or until the client repeats the request.
class PipelineStops {
 public:
  // Longer than a lost packet holds a pipeline up, and shorter than redis-py's repeats last.
  static constexpr Duration kPipelinePause = 300ms;
  // A client that keeps its connection full never pauses, and must not lose a slot for good.
  static constexpr Duration kStopMax = 10s;

  struct Asked {
    // Its slot, or the hashes of its keys.
    absl::InlinedVector<uint64_t, 1> subjects;
    bool writes = false;
    const InputPlace& place;
    Args args;
  };

  static bool InvitesARepeat(std::string_view reply) {
    return reply.starts_with('-') && (HasCode(reply, "-TRYAGAIN") || IsAboutTheMap(reply));
  }

  void Add(const Asked& refused, std::string_view reply, Instant now,
           Duration pause = kPipelinePause);
  bool empty() const { return size_.load(std::memory_order_relaxed) == 0; }
  // Returns whether the request is stopped, and then appends its reply.
  bool Stop(const Asked& request, Instant now, std::string& out);
  // For a read that was run in parts, which have all ended. If one was refused, the whole will be
  // repeated, so its stop is for all the subjects.
  void Widen(const Asked& whole, Instant now);
  // For a refused request of a client that repeats in any order. Of those that depend on each
  // other, only the first to ask may be repeated.
  bool ClaimRepeat(const Asked& refused, Instant now);
  // Forgets what can stop no request from `place` on. No earlier one may be asked about again.
  void ForgetBefore(const InputPlace& place);

  size_t MemoryBytes() const;

 private:
  // With whether a write was refused.
  using Subject = std::pair<uint64_t, bool>;

  struct Repeat {
    uint64_t number = 0;
    uint64_t hash = 0;
  };

  struct Refusal {
    // It stops requests after `first`, at least until `last` has been answered.
    uint64_t first = 0;
    uint64_t last = 0;
    uint64_t hash_of_first = 0;
    Duration until_silence{};
    Instant ends_by;
    std::shared_ptr<const std::string> reply;
    std::optional<Repeat> claimed;

    bool Reaches(const InputPlace& place, Instant now) const;
  };

  static bool IsAboutTheMap(std::string_view reply) {
    return HasCode(reply, "-MOVED") || HasCode(reply, "-CLUSTERDOWN");
  }

  void Keep(const Asked& refused, Refusal added, Instant now);
  // The subject's refusal, if it reaches the request.
  const Refusal* Find(Subject subject, const Asked& request, Instant now);

  std::mutex mutex_;
  absl::flat_hash_map<Subject, Refusal> refusals_;
  std::atomic<size_t> size_ = 0;
  size_t sweep_at_size_ = 0;
  // The greatest of the refusals'.
  uint64_t last_ = 0;
  Duration until_silence_{};
  std::shared_ptr<const std::string> last_reply_;
};

}  // namespace gimbal
