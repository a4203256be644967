#include "gateway/shared_flush.h"

#include <algorithm>
#include <utility>

namespace gimbal::gateway {

bool SharedFlush::Join(client::Client::TimeLeft time_left, client::Client::Callback done) {
  const bool must_wait = !running_.empty();
  (must_wait ? waiting_ : running_).push_back({std::move(time_left), std::move(done)});
  if (must_wait || Begin()) return true;
  running_.clear();
  return false;
}

bool SharedFlush::Begin() {
  return cluster_.Flush([this] { return TimeLeft(); },
                        [this](const client::Result& result) { OnResult(result); });
}

Duration SharedFlush::TimeLeft() const {
  Duration longest{};
  for (const Caller& caller : running_) longest = std::max(longest, caller.time_left());
  return longest;
}

// A callback may join again, and then shares the next sweep.
void SharedFlush::OnResult(const client::Result& result) {
  const client::Result crowded{.outcome = client::Outcome::kTimedOut,
                               .error = "too many requests are waiting"};
  for (const client::Result* outcome = &result;; outcome = &crowded) {
    for (const Caller& caller : running_) caller.done(*outcome);
    running_ = std::exchange(waiting_, {});
    if (running_.empty() || Begin()) return;
  }
}

}  // namespace gimbal::gateway
