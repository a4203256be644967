#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "base/time.h"
#include "io/descriptor.h"
#include "io/loop/poller.h"
#include "io/system_clock.h"

namespace gimbal {

class Watcher {
 public:
  virtual ~Watcher() = default;

  // May be spurious, and may destroy this or any other watcher.
  virtual void OnReady(Readiness ready) = 0;
};

// Urgent descriptors are served first in every turn, however many ordinary ones are waiting.
// Those for background work are served as ordinary ones, but leave the loop idle.
enum class Priority : uint8_t { kOrdinary, kUrgent, kBackground };

// One thread's sockets. Its owner writes the loop, `while (...) { loop.Poll(deadline); ... }`, and
// so decides what else a turn does. Only Post() may be called from other threads.
class EventLoop final : private Watcher {
 public:
  EventLoop();

  void Watch(int fd, Watcher& watcher, Readiness wanted, Priority priority = Priority::kOrdinary);
  // Costs nothing if `wanted` is as before.
  void Want(int fd, Readiness wanted);
  // While it is muted, a descriptor that wants to read is told only that the other end has hung up.
  void Mute(int fd, bool muted);
  void SetPriority(int fd, Priority priority);
  void Forget(int fd);

  // Waits until something is ready or the deadline comes (to within microseconds; Instant{} does
  // not wait), and runs watchers for about `run_for`. Those left over are first in the next call.
  // Returns whether anything was ready, other than for background work.
  bool Poll(Instant deadline, Duration run_for = 200us);

  // Some watchers are ready and have not run yet.
  // Sleeps through whatever happens, unless the last Poll() has left something.
  void RestUntil(Instant until);
  bool Behind() const { return next_event_ < events_.size(); }

  // Readable when Poll() would find something, so that one loop can watch another.
  int fd() const { return poller_.fd(); }

  // Runs the task inside a later Poll(), which it wakes.
  void Post(std::function<void()> task);

  // For any watcher to read into. Its contents last until that watcher returns.
  std::span<char> Scratch() { return scratch_; }

  // When the last wait ended.
  Instant woke_at() const { return woke_at_; }
  // Converts a Socket::received_at() to this clock. It is for measuring only, since the wall clock
  // may be set at any time. Without a plausible stamp the answer is woke_at().
  Instant ArrivalOf(Duration stamp) const;
  const Clock& clock() const { return clock_; }
  Instant Now() const { return clock_.Now(); }

 private:
  struct Watched {
    Watcher* watcher = nullptr;
    // Tells an event for this descriptor from one for an earlier holder of its number.
    uint32_t generation = 0;
    Readiness wanted;
    Priority priority = Priority::kOrdinary;
    bool muted = false;

    Readiness Polled() const {
      return {
          .read = wanted.read && !muted, .write = wanted.write, .hung_up = wanted.read && muted};
    }
  };

  uint64_t TokenOf(int fd) const;
  void Dispatch(const Poller::Event& event, Priority priority);
  void ServeUrgentOutOfTurn();
  void OnReady(Readiness ready) override;

  SystemClock clock_;
  Poller poller_;
  std::vector<Watched> watched_;  // By descriptor.
  std::vector<int> urgent_;
  std::vector<Poller::Event> events_;
  size_t next_event_ = 0;
  Instant woke_at_;
  // The wall clock at that moment.
  Duration woke_since_1970_{};
  std::vector<char> scratch_;

  Descriptor doorbell_;
  std::mutex posted_mutex_;
  std::vector<std::function<void()>> posted_;
};

}  // namespace gimbal
