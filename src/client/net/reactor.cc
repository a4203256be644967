#include "client/net/reactor.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "io/system_clock.h"

namespace gimbal::client {
namespace {

constexpr size_t kReadBufferBytes = 64 * 1024;
// Keeps a turn short, so that the caller is soon back to its own work.
constexpr int kEventsPerTurn = 64;
constexpr Duration kSleepMax = 1h;

}  // namespace

Reactor::Alarm::Alarm(Reactor& reactor, std::function<void()> ring)
    : queue_(reactor.alarms_),
      ring_(std::move(ring)),
      idle_node_(queue_.extract(queue_.emplace(Instant{}, this))) {}

void Reactor::Alarm::Set(Instant when) {
  Cancel();
  idle_node_.key() = when;
  position_ = queue_.insert(queue_.end(), std::exchange(idle_node_, {}));
}

void Reactor::Alarm::SetNoLaterThan(Instant when) {
  if (idle_node_ || when < position_->first) Set(when);
}

void Reactor::Alarm::Cancel() {
  if (!idle_node_) idle_node_ = queue_.extract(position_);
}

Reactor::Reactor() : epoll_(epoll_create1(EPOLL_CLOEXEC)), read_buffer_(kReadBufferBytes) {}

Reactor::~Reactor() { close(epoll_); }

Instant Reactor::Now() { return SystemClock().Now(); }

uint64_t Reactor::Forks() {
  // It is written only while the child has a single thread.
  static uint64_t forks = 0;
  [[maybe_unused]] static const int counting = pthread_atfork(nullptr, nullptr, [] { ++forks; });
  return forks;
}

bool Reactor::LeaveParent() {
  if (std::exchange(forks_, Forks()) == Forks()) return false;
  // The number stays, since the caller may have kept it.
  const int own = epoll_create1(EPOLL_CLOEXEC);
  if (dup3(own, epoll_, O_CLOEXEC) < 0) close(std::exchange(epoll_, -1));
  close(own);
  return true;
}

void Reactor::Poll(Duration wait) {
  Flush();
  if (wait > 0ns) Sleep(std::min(wait, NextTimeout()));
  // Taken before the sockets are read, so that a reply which has arrived is never called late.
  polled_at_ = Now();
  epoll_event events[kEventsPerTurn];
  const int count = epoll_wait(epoll_, events, kEventsPerTurn, 0);
  for (int i = 0; i < count; ++i) {
    static_cast<Socket*>(events[i].data.ptr)->OnReady(events[i].events);
  }
  RingAlarms(polled_at_);
  Flush();
}

Duration Reactor::NextTimeout() const {
  if (alarms_.empty()) return kSleepMax;
  return std::clamp(alarms_.begin()->first - Now(), 0ns, kSleepMax);
}

bool Reactor::Watch(int descriptor, Socket& socket) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = &socket}};
  return epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void Reactor::Flush() {
  // By index: a socket that fails queues its requests on others.
  for (size_t i = 0; i < unflushed_.size(); ++i) unflushed_[i]->Flush();
  unflushed_.clear();
}

// epoll_wait itself only counts whole milliseconds.
void Reactor::Sleep(Duration wait) {
  pollfd readable{.fd = epoll_, .events = POLLIN};
  const timespec timeout = ToTimespec(wait);
  ppoll(&readable, 1, &timeout, nullptr);
}

void Reactor::RingAlarms(Instant now) {
  while (!alarms_.empty() && alarms_.begin()->first <= now) {
    Alarm& alarm = *alarms_.begin()->second;
    alarm.Cancel();
    alarm.ring_();
  }
}

}  // namespace gimbal::client
