#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "base/time.h"

namespace gimbal::client {

// The client library's event loop. It is apart from the servers' so that the library links nothing
// else. Any number of routers can share one; it must outlive them, and not be polled after one of
// them is destroyed.
class Reactor {
 public:
  class Socket {
   public:
    virtual void OnReady(uint32_t epoll_events) = 0;
    virtual void Flush() = 0;

   protected:
    ~Socket() = default;
  };

  // Setting and cancelling allocate nothing, since every request does both.
  class Alarm {
   public:
    Alarm(Reactor& reactor, std::function<void()> ring);
    Alarm(const Alarm&) = delete;
    ~Alarm() { Cancel(); }

    void Set(Instant when);
    // Sets it unless it will ring by then anyway.
    void SetNoLaterThan(Instant when);
    void Cancel();

   private:
    friend Reactor;
    using Queue = std::multimap<Instant, Alarm*>;

    Queue& queue_;
    std::function<void()> ring_;
    Queue::iterator position_;
    Queue::node_type idle_node_;  // Empty while the alarm is set.
  };

  Reactor();
  Reactor(const Reactor&) = delete;
  ~Reactor();

  // It goes on counting while the machine is suspended, as the servers' clocks do.
  static Instant Now();
  // It changes in the child of a fork(), from when the first reactor was made.
  static uint64_t Forks();

  // Returns true, once, in the child of a fork(). The reactor then no longer watches the sockets
  // that it shared with the parent, and their owners must close them.
  bool LeaveParent();

  void Poll(Duration wait);
  Duration NextTimeout() const;
  // Sends what is queued. Poll() does that too, first and last.
  void Flush();

  // Edge-triggered, for reading and writing, until the descriptor is closed.
  bool Watch(int descriptor, Socket& socket);
  // So that all that one turn queues for a socket leaves in one system call.
  void FlushSoon(Socket& socket) { unflushed_.push_back(&socket); }

  // When the sockets were last looked at. A reply may have been waiting unseen since then.
  Instant polled_at() const { return polled_at_; }
  int descriptor() const { return epoll_; }
  // Shared by all sockets, so that thousands of them cost little memory and cache.
  std::span<char> read_buffer() { return read_buffer_; }

 private:
  void Sleep(Duration wait);
  void RingAlarms(Instant now);

  int epoll_;
  uint64_t forks_ = Forks();
  Instant polled_at_;
  Alarm::Queue alarms_;
  std::vector<Socket*> unflushed_;
  std::vector<char> read_buffer_;
};

}  // namespace gimbal::client
