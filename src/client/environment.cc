#include "client/environment.h"

#include <algorithm>
#include <utility>

namespace gimbal::client {

Environment::Alarm::Alarm(Environment& environment, std::function<void()> ring)
    : queue_(environment.alarms_),
      ring_(std::move(ring)),
      idle_node_(queue_.extract(queue_.emplace(Instant{}, this))) {}

void Environment::Alarm::Set(Instant when) {
  Cancel();
  idle_node_.key() = when;
  position_ = queue_.insert(queue_.end(), std::exchange(idle_node_, {}));
}

void Environment::Alarm::SetNoLaterThan(Instant when) {
  if (idle_node_ || when < position_->first) Set(when);
}

void Environment::Alarm::Cancel() {
  if (!idle_node_) idle_node_ = queue_.extract(position_);
}

Duration Environment::NextTimeout() const {
  constexpr Duration kSleepMax = 1h;
  if (alarms_.empty()) return kSleepMax;
  return std::clamp(alarms_.begin()->first - now(), 0ns, kSleepMax);
}

void Environment::Flush() {
  // By index: a connection that fails queues its requests on others.
  for (size_t i = 0; i < unflushed_.size(); ++i) unflushed_[i]->Flush();
  unflushed_.clear();
}

void Environment::RingAlarms() {
  while (!alarms_.empty() && alarms_.begin()->first <= polled_at_) {
    Alarm& alarm = *alarms_.begin()->second;
    alarm.Cancel();
    alarm.ring_();
  }
}

}  // namespace gimbal::client
