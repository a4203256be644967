#include "client/net/reactor.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <random>
#include <utility>

#include "client/net/socket_stream.h"
#include "io/system_clock.h"

namespace gimbal::client {
namespace {

constexpr size_t kReadBufferBytes = 64 * 1024;

// It is never destroyed, since a client may be a static object.
const Clock& RealClock() {
  static const auto* clock = new SystemClock;
  return *clock;
}

struct Forks {
  std::atomic<uint64_t> all = 0;
  // It is written only while the child has a single thread.
  uint64_t as_child = 0;
};

const Forks& CountForks() {
  static Forks forks;
  [[maybe_unused]] static const int counting =
      pthread_atfork([] { ++forks.all; }, nullptr, [] { ++forks.as_child; });
  return forks;
}

}  // namespace

Reactor::Reactor()
    : Environment(RealClock()),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      forks_seen_(CountForks().as_child),
      read_buffer_(kReadBufferBytes) {}

Reactor::~Reactor() { close(epoll_); }

Instant Reactor::Now() { return SystemClock().Now(); }

uint64_t Reactor::Entropy() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

uint64_t Reactor::forks() const { return CountForks().all; }

std::unique_ptr<Stream> Reactor::NewStream(Stream::Listener& listener) {
  return std::make_unique<SocketStream>(*this, listener);
}

size_t Reactor::CountAddresses(const std::string& host) { return resolver_.FindAll({host}).size(); }

bool Reactor::LookUpAhead(const std::string& host) {
  resolver_.Prefetch({host});
  return !Address::FromNumeric({host});
}

bool Reactor::LeaveParent() {
  const uint64_t forks = CountForks().as_child;
  if (std::exchange(forks_seen_, forks) == forks) return false;
  // The number stays, since the caller may have kept it.
  const int own = epoll_create1(EPOLL_CLOEXEC);
  if (dup3(own, epoll_, O_CLOEXEC) < 0) close(std::exchange(epoll_, -1));
  close(own);
  // Its look-ups run on threads of the parent.
  resolver_ = Resolver();
  return true;
}

void Reactor::Poll(Duration wait) {
  Flush();
  if (wait > 0ns) Sleep(std::min(wait, NextTimeout()));
  BeginInput();
  // Every socket that has input is read before an alarm rings. A thread that has fallen behind
  // would otherwise take its own backlog for the servers' silence, and add to it with repeats.
  size_t count = 0;
  do {
    if (count == events_.size()) events_.resize(2 * count);
    const int room = static_cast<int>(events_.size() - count);
    count += std::max(epoll_wait(epoll_, &events_[count], room, 0), 0);
  } while (count == events_.size());
  for (const epoll_event& event : std::span(events_).first(count)) {
    static_cast<Watched*>(event.data.ptr)->OnReady(event.events);
  }
  RingAlarms();
  Flush();
}

bool Reactor::Watch(int descriptor, Watched& stream, uint32_t epoll_events) const {
  epoll_event event{.events = epoll_events | EPOLLET, .data = {.ptr = &stream}};
  return epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event) == 0;
}

const TlsContext& Reactor::TlsWith(const std::string& ca_file) {
  return tls_.try_emplace(ca_file, TlsFiles{.ca = ca_file}).first->second;
}

// epoll_wait itself only counts whole milliseconds.
void Reactor::Sleep(Duration wait) const {
  pollfd readable{.fd = epoll_, .events = POLLIN};
  const timespec timeout = ToTimespec(wait);
  ppoll(&readable, 1, &timeout, nullptr);
}

}  // namespace gimbal::client
