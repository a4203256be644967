#pragma once

#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

#include "base/check.h"
#include "io/loop/event_loop.h"

namespace gimbal {

// Wakes a loop at a near moment, before which it may sleep many times. As a deadline of each sleep,
// that would set the hardware's timer twice for each, which is dear in a virtual machine.
// See journal/cheap-writes.md.
class Alarm final : private Watcher {
 public:
  explicit Alarm(EventLoop& loop)
      : loop_(loop), timer_(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)) {
    CHECK(timer_.valid());
    loop_.Watch(timer_.get(), *this, {.read = true}, Priority::kBackground);
  }
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;
  ~Alarm() override { loop_.Forget(timer_.get()); }

  // It rings once, within kSlack after that moment, and no longer for any earlier call.
  void Set(Instant at) {
    if (at <= rings_at_ && rings_at_ <= at + kSlack) return;
    rings_at_ = at + kSlack / 2;
    const itimerspec time{.it_value = ToTimespec(std::max<Duration>(rings_at_ - loop_.Now(), 1ns))};
    CHECK(timerfd_settime(timer_.get(), 0, &time, nullptr) == 0);
  }

 private:
  static constexpr Duration kSlack = 100us;

  void OnReady(Readiness /*ready*/) override {
    uint64_t rings = 0;
    if (read(timer_.get(), &rings, sizeof rings) > 0) rings_at_ = Instant::min();
  }

  EventLoop& loop_;
  Descriptor timer_;
  Instant rings_at_ = Instant::min();
};

}  // namespace gimbal
