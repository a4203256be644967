#include "client/environment.h"

#include <algorithm>
#include <utility>

namespace gimbal::client {

Environment::Alarm::Alarm(Environment& environment, std::function<void()> ring)
    : environment_(environment), ring_(std::move(ring)) {}

void Environment::Alarm::Set(Instant when) {
  Cancel();
  is_set_ = true;
  group_ = environment_.GroupAt(when);
  Group& group = group_->second;
  previous_ = std::exchange(group.last, this);
  next_ = nullptr;
  (previous_ == nullptr ? group.first : previous_->next_) = this;
}

void Environment::Alarm::SetNoLaterThan(Instant when) {
  if (!is_set_ || when < group_->first) Set(when);
}

void Environment::Alarm::Cancel() {
  if (!std::exchange(is_set_, false)) return;
  Group& group = group_->second;
  (previous_ == nullptr ? group.first : previous_->next_) = next_;
  (next_ == nullptr ? group.last : next_->previous_) = previous_;
  if (group.first != nullptr) return;
  if (environment_.latest_group_ == group_) environment_.latest_group_ = environment_.alarms_.end();
  environment_.spare_groups_.push_back(environment_.alarms_.extract(group_));
}

Environment::Groups::iterator Environment::GroupAt(Instant when) {
  if (latest_group_ != alarms_.end() && latest_group_->first == when) return latest_group_;
  const auto place = alarms_.lower_bound(when);
  if (place != alarms_.end() && place->first == when) return latest_group_ = place;
  if (spare_groups_.empty()) return latest_group_ = alarms_.emplace_hint(place, when, Group{});
  spare_groups_.back().key() = when;
  latest_group_ = alarms_.insert(place, std::move(spare_groups_.back()));
  spare_groups_.pop_back();
  return latest_group_;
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
    Alarm& alarm = *alarms_.begin()->second.first;
    alarm.Cancel();
    alarm.ring_();
  }
}

}  // namespace gimbal::client
