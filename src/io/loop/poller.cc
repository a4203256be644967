#include "io/loop/poller.h"

#include <poll.h>
#include <sys/epoll.h>

#include <array>
#include <cerrno>

#include "base/check.h"

namespace gimbal {
namespace {

constexpr size_t kEventsMax = 256;

void Control(int epoll, int operation, int fd, uint64_t token, Readiness wanted) {
  epoll_event event{.events = (wanted.read ? EPOLLIN : 0U) | (wanted.write ? EPOLLOUT : 0U) |
                              (wanted.hung_up ? EPOLLRDHUP : 0U),
                    .data = {.u64 = token}};
  CHECK(epoll_ctl(epoll, operation, fd, &event) == 0);
}

}  // namespace

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)) { CHECK(epoll_.valid()); }

void Poller::Add(int fd, uint64_t token, Readiness wanted) {
  Control(epoll_.get(), EPOLL_CTL_ADD, fd, token, wanted);
}

void Poller::Change(int fd, uint64_t token, Readiness wanted) {
  Control(epoll_.get(), EPOLL_CTL_MOD, fd, token, wanted);
}

void Poller::Remove(int fd) { Control(epoll_.get(), EPOLL_CTL_DEL, fd, 0, {}); }

void Poller::Wait(Duration timeout, std::vector<Event>& events) {
  const timespec time = ToTimespec(timeout);
  std::array<epoll_event, kEventsMax> ready;
  int count = 0;
  if (has_precise_wait_) {
    count = epoll_pwait2(epoll_.get(), ready.data(), kEventsMax, &time, nullptr);
    has_precise_wait_ = count >= 0 || errno == EINTR;
  } else {
    pollfd set{.fd = epoll_.get(), .events = POLLIN};
    if (timeout > 0s) ppoll(&set, 1, &time, nullptr);
    count = epoll_wait(epoll_.get(), ready.data(), kEventsMax, 0);
  }
  for (int i = 0; i < count; ++i) {
    const uint32_t flags = ready[i].events;
    events.push_back({ready[i].data.u64,
                      {.read = (flags & EPOLLIN) != 0,
                       .write = (flags & EPOLLOUT) != 0,
                       .failed = (flags & (EPOLLERR | EPOLLHUP)) != 0,
                       .hung_up = (flags & EPOLLRDHUP) != 0}});
  }
}

}  // namespace gimbal
