#include "node/server/vigil.h"

#include <thread>
#include <utility>

namespace gimbal {
namespace {

// Spans the gaps between a filler's probes.
constexpr Duration kLinger = 3ms;

// A microsecond or two.
constexpr int kPauses = 48;

bool IsPartOfAPull(const Message& message) {
  return LaneOf(message) == Lane::kBulk || std::holds_alternative<KeyPull>(message) ||
         std::holds_alternative<KeyReply>(message) || std::holds_alternative<Probe>(message) ||
         std::holds_alternative<Echo>(message);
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
  std::this_thread::yield();
  for (int i = 0; i < kPauses; ++i) {
#if defined(__x86_64__)
    __builtin_ia32_pause();
#elif defined(__aarch64__)
    asm volatile("isb");
#endif
  }
}

bool Vigil::StaysAwake(const Clock& clock) {
  if (!needed_ && !awake_) return false;
  const Instant now = clock.Now();
  if (std::exchange(needed_, false)) awake_until_ = now + kLinger;
  return awake_ = now < awake_until_;
}

}  // namespace gimbal
