#include "coordinator/move/latency_watch.h"

#include <set>
#include <utility>

namespace gimbal::coordination {
namespace {

// How long the latency after a move is measured for.
constexpr Duration kAfterWindow = 2s;

Duration P99(const LatencyCounts& counts) { return counts.Quantile(0.99); }

}  // namespace

LatencyWatch::LatencyWatch(const Context& context, const Operation& move)
    : context_(context), slots_(move.request.slots), sampled_at_(context.clock.Now()) {
  std::set<NodeId> shards;
  for (const Leg& leg : move.legs) {
    shards.insert(leg.from.begin(), leg.from.end());
    shards.insert(leg.to.begin(), leg.to.end());
  }
  shards_.assign(shards.begin(), shards.end());
}

Duration LatencyWatch::Lately() const {
  const Instant since = context_.clock.Now() - Latencies::kKeptFor;
  return P99(context_.latencies.OfSlots(slots_, shards_, since).all);
}

void LatencyWatch::Review(Operation& move) {
  const Instant now = context_.clock.Now();
  const bool is_due = now >= sampled_at_ + kMoveReportInterval;
  if (!arrived_at_) {
    if (move.stage != Stage::kActive) arrived_at_ = now;
    if (!is_due && !arrived_at_) return;
    during_.Add(Take());
    if (during_.Count() > 0) move.p99.during = P99(during_);
  } else if (is_due || !KnowsAfter(move)) {
    after_.Add(Take());
    move.p99.after = P99(after_);
    // A very short move is over before its first report, which is then all that is known of it.
    if (move.p99.during == Duration{}) move.p99.during = move.p99.after;
  }
}

bool LatencyWatch::KnowsAfter(const Operation& move) const {
  const bool is_idle = move.p99.before == Duration{} && move.p99.during == Duration{};
  return arrived_at_ && (is_idle || after_.Count() > 0 ||
                         context_.clock.Now() >= *arrived_at_ + 2 * kMoveReportInterval);
}

bool LatencyWatch::HasEnded() const {
  return arrived_at_ && context_.clock.Now() >= *arrived_at_ + kAfterWindow;
}

LatencyCounts LatencyWatch::Take() {
  const Instant since = std::exchange(sampled_at_, context_.clock.Now());
  return context_.latencies.OfSlots(slots_, shards_, since).all;
}

}  // namespace gimbal::coordination
