#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "client/request.h"

namespace gimbal::transfer {

// The work that a request makes for a shard is counted in bytes, of which it takes in about 400 in
// a microsecond. These come on top of the bytes themselves.
inline constexpr size_t kCostOfARequest = 2048;
inline constexpr size_t kCostOfARecord = 256;
inline constexpr size_t kCostOfALookup = 48;
inline constexpr size_t kCostOfAWord = 24;

// One request. Its words need last only until the courier asks the same thread for another.
struct Job {
  std::vector<std::string_view> words;
  // For words that have no other home.
  std::string text;
  // With what is expected back.
  size_t cost = 0;
  client::Repeats repeats = client::Repeats::kHarmlessly;
};

// What a tool wants done to some slots, one request after another in each. The calls about one
// slot come in turn, but those about different slots may come from several threads at once.
class Errand {
 public:
  enum class Access : uint8_t {
    kReads,
    kWrites,
    // It writes at the pace of a live source, and notices for itself what a recovery undoes.
    kKeepsUp,
  };

  explicit Errand(Access access) : access_(access) {}
  virtual ~Errand() = default;

  Access access() const { return access_; }
  bool writes() const { return access_ != Access::kReads; }

  // Fills in the slot's next job, of about that cost, or returns false if it has none. A job that
  // is to be sent afresh gets no reply, and is asked for again.
  virtual absl::StatusOr<bool> MakeJob(Slot slot, size_t cost, Job& job) = 0;
  // Gets each reply that is no error.
  virtual absl::Status OnReply(Slot slot, const RespValue& reply) = 0;
  // The job has failed for good. If this returns no error, the slot is asked for its next.
  virtual absl::Status OnFailure(Slot /*slot*/, const client::Result& /*result*/,
                                 const absl::Status& cause) {
    return cause;
  }
  // At most what the job has cost, if only its reply tells.
  virtual size_t CostShownBy(const RespValue& /*reply*/) const { return SIZE_MAX; }

 private:
  Access access_;
};

}  // namespace gimbal::transfer
