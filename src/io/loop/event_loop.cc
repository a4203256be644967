#include "io/loop/event_loop.h"

#include <absl/container/inlined_vector.h>
#include <poll.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>

#include "base/check.h"

#include "base/x.h"
namespace gimbal {
namespace {

constexpr size_t kScratchBytes = size_t{64} * 1024;

// The kernel's wait does not count suspension, which our clock does.
constexpr Duration kWaitMax = 1s;

// An older stamp is likelier to come from a change of the wall clock than from a wait.
constexpr Duration kStampAgeMax = 10s;

// By default the kernel may wake a thread 50 us late, to save power.
void AskForPreciseWakeUps() {
  [[maybe_unused]] static thread_local const int once = prctl(PR_SET_TIMERSLACK, 1000);
}

}  // namespace

EventLoop::EventLoop()
    : scratch_(kScratchBytes), doorbell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  CHECK(doorbell_.valid());
  Watch(doorbell_.get(), *this, {.read = true}, Priority::kUrgent);
}

uint64_t EventLoop::TokenOf(int fd) const {
  return uint64_t{watched_[fd].generation} << 32 | static_cast<uint32_t>(fd);
}

void EventLoop::Watch(int fd, Watcher& watcher, Readiness wanted, Priority priority) {
  if (static_cast<size_t>(fd) >= watched_.size()) watched_.resize(fd + 1);
  watched_[fd] = {&watcher, watched_[fd].generation, wanted};
  SetPriority(fd, priority);
  poller_.Add(fd, TokenOf(fd), wanted);
}

void EventLoop::Want(int fd, Readiness wanted) {
  if (std::exchange(watched_[fd].wanted, wanted) != wanted) {
    poller_.Change(fd, TokenOf(fd), watched_[fd].Polled());
  }
}

void EventLoop::Mute(int fd, bool muted) {
  if (std::exchange(watched_[fd].muted, muted) != muted) {
    poller_.Change(fd, TokenOf(fd), watched_[fd].Polled());
  }
}

void EventLoop::SetPriority(int fd, Priority priority) {
  if (watched_[fd].priority == Priority::kUrgent) std::erase(urgent_, fd);
  if (priority == Priority::kUrgent) urgent_.push_back(fd);
  watched_[fd].priority = priority;
}

void EventLoop::Forget(int fd) {
  poller_.Remove(fd);
  SetPriority(fd, Priority::kOrdinary);
  watched_[fd] = {.generation = watched_[fd].generation + 1};
}

bool EventLoop::Poll(Instant deadline, Duration run_for) {
  if (X("slice") || X("yield")) {
    static thread_local Instant checked;
    if (checked == Instant{} && X("slice")) {
      struct { uint32_t s, p; uint64_t f; int32_t n; uint32_t pr; uint64_t r, d, pe; } a{48, 0, 0, 0, 0, X("slice5") ? 500000u : 200000u, 0, 0};
      syscall(SYS_sched_setattr, 0, &a, 0);
    }
    const Instant now = Now();
    if (X("yield")) {
      static thread_local Duration ran;
      static thread_local Instant last;
      ran = woke_at_ - last > 30us ? now - woke_at_ : ran + (now - last);
      if (ran > 200us) sched_yield(), ran = {};
      checked = last = Now();
    } else if (now - checked > 100us) {
      checked = now;
      timespec t;
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
    }
  }
  if (Behind()) {
    ServeUrgentOutOfTurn();
  } else {
    AskForPreciseWakeUps();
    events_.clear();
    next_event_ = 0;
    const Instant now = Now();
    poller_.Wait(std::clamp(deadline, now, now + kWaitMax) - now, events_);
    woke_at_ = Now();
    woke_since_1970_ = SystemClock::Since1970();
    for (const Poller::Event& event : events_) Dispatch(event, Priority::kUrgent);
  }
  const Instant turn_end = Now() + run_for;
  while (Behind()) {
    Dispatch(events_[next_event_++], Priority::kOrdinary);
    if (Behind() && Now() >= turn_end) break;
  }
  return std::ranges::any_of(events_, [&](const Poller::Event& event) {
    return watched_[event.token & UINT32_MAX].priority != Priority::kBackground;
  });
}

void EventLoop::RestUntil(Instant until) const {
  if (until <= woke_at_ || Behind()) return;
  const timespec time = ToTimespec(until.time_since_epoch());
  if (until > Now()) clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &time, nullptr);
}

Instant EventLoop::ArrivalOf(Duration stamp) const {
  const Duration age = woke_since_1970_ - stamp;
  return age > Duration{} && age < kStampAgeMax ? woke_at_ - age : woke_at_;
}

void EventLoop::Dispatch(const Poller::Event& event, Priority priority) {
  const auto fd = static_cast<int>(event.token & UINT32_MAX);
  const bool urgent = watched_[fd].priority == Priority::kUrgent;
  if (TokenOf(fd) == event.token && urgent == (priority == Priority::kUrgent)) {
    watched_[fd].watcher->OnReady(event.ready);
  }
}

// Under overload the poller would report a heartbeat only after every waiting client.
void EventLoop::ServeUrgentOutOfTurn() {
  absl::InlinedVector<pollfd, 64> sockets;
  absl::InlinedVector<uint64_t, 64> tokens;
  for (const int fd : urgent_) {
    if (!watched_[fd].wanted.read) continue;
    sockets.push_back({.fd = fd, .events = POLLIN});
    tokens.push_back(TokenOf(fd));
  }
  if (poll(sockets.data(), sockets.size(), 0) <= 0) return;
  for (size_t i = 0; i < sockets.size(); ++i) {
    if ((sockets[i].revents & POLLIN) == 0) continue;
    Dispatch({tokens[i], {.read = true}}, Priority::kUrgent);
  }
}

void EventLoop::Post(std::function<void()> task) {
  const std::lock_guard lock(posted_mutex_);
  if (posted_.empty()) eventfd_write(doorbell_.get(), 1);
  posted_.push_back(std::move(task));
}

void EventLoop::OnReady(Readiness /*ready*/) {
  eventfd_t rings = 0;
  eventfd_read(doorbell_.get(), &rings);
  std::vector<std::function<void()>> tasks;
  {
    const std::lock_guard lock(posted_mutex_);
    tasks.swap(posted_);
  }
  for (const auto& task : tasks) task();
}

}  // namespace gimbal
