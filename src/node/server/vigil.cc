#include "node/server/vigil.h"

#include <sys/resource.h>

#include <utility>

namespace gimbal {
namespace {

// Spans the gaps between a filler's probes.
constexpr Duration kLinger = 3ms;

// The kernel's own threads take the core now and then; a rival does so in every time slice.
constexpr Duration kCheckInterval = 20ms;
constexpr int64_t kPreemptionsMax = 2;
constexpr Duration kRest = 250ms;

// A microsecond or two.
constexpr int kPauses = 48;

bool IsPartOfAPull(const Message& message) {
  return LaneOf(message) == Lane::kBulk || std::holds_alternative<KeyPull>(message) ||
         std::holds_alternative<KeyReply>(message) || std::holds_alternative<Probe>(message) ||
         std::holds_alternative<Echo>(message);
}

int64_t CountPreemptions() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

}  // namespace

void Vigil::OnMap(const ClusterMap& map) {
  fillers_.clear();
  for (const Tablet& tablet : map.tablets()) {
    fillers_.insert(tablet.filling.begin(), tablet.filling.end());
  }
}

void Vigil::OnMessage(NodeId from, const Message& message) {
  needed_ |= IsPartOfAPull(message) || (!fillers_.empty() && fillers_.contains(from));
}

void Vigil::Pause() {
  for (int i = 0; i < kPauses; ++i) {
#if defined(__x86_64__)
    __builtin_ia32_pause();
#elif defined(__aarch64__)
    asm volatile("isb");
#endif
  }
}

bool Vigil::StaysAwake(const Clock& clock) {
  if (!has_spare_core_ || (!needed_ && !awake_)) return false;
  const Instant now = clock.Now();
  if (std::exchange(needed_, false)) awake_until_ = now + kLinger;
  const bool was_awake = std::exchange(awake_, now < awake_until_ && now >= resting_until_);
  if (!awake_ || (was_awake && now < next_check_)) return awake_;

  next_check_ = now + kCheckInterval;
  const int64_t before = std::exchange(preemptions_, CountPreemptions());
  if (was_awake && preemptions_ - before > kPreemptionsMax) resting_until_ = now + kRest;
  return true;
}

}  // namespace gimbal
