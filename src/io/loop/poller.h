#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "io/descriptor.h"

namespace gimbal {

// What to watch a descriptor for, or what it is ready for.
struct Readiness {
  bool read = false;
  bool write = false;
  // The connection has broken. Reported whether or not it was asked for.
  bool failed = false;
  // The other end will send no more.
  bool hung_up = false;

  bool operator==(const Readiness&) const = default;
};

// The kernel's part of an event loop, and the only code that knows of epoll. Level-triggered.
class Poller {
 public:
  struct Event {
    uint64_t token = 0;
    Readiness ready;
  };

  Poller();

  // Readable while Wait() has something to report.
  int fd() const { return epoll_.get(); }

  void Add(int fd, uint64_t token, Readiness wanted);
  void Change(int fd, uint64_t token, Readiness wanted);
  void Remove(int fd);

  // Appends what is ready, waiting at most `timeout` for there to be something. What does not fit
  // is reported by the next call, in turn.
  void Wait(Duration timeout, std::vector<Event>& events);

 private:
  Descriptor epoll_;
  // Kernels before 5.11, and some containers, have no epoll_pwait2.
  bool has_precise_wait_ = true;
};

}  // namespace gimbal
