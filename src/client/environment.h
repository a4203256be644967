#pragma once

// The client does no I/O and reads no real clock. All that it knows of the world comes through an
// Environment: `net/reactor` in a program, and another in the simulator.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace gimbal::client {

// A connection's bytes, in order. It can be opened again after it has been closed.
class Stream {
 public:
  // It is called only from Environment::Poll(), never from inside a call to the stream.
  class Listener {
   public:
    // `age` is how long they have waited on this machine. Returning false ends the connection.
    virtual bool OnBytes(std::string_view bytes, Duration age) = 0;
    // The listener must Close() the stream.
    virtual void OnEnded() = 0;

   protected:
    ~Listener() = default;
  };

  struct Target {
    std::string host;
    uint16_t port = 0;
    // Which of the host's addresses.
    size_t address = 0;
    // Empty for no TLS.
    std::string tls_ca_file;
    // Whether the age of its input is worth the cost of having the kernel stamp it.
    bool is_timed = false;
    // Whether to end it after about 1.5 s in which the other machine has acknowledged nothing.
    bool leaves_dead_paths = false;
    // What its certificate must name, if not `host`.
    std::string certified_host;
  };

  virtual ~Stream() = default;

  // It connects at the first Send().
  virtual void Open(Target target) = 0;
  // Takes all of `bytes`, and leaves it empty. False if the connection has ended.
  [[nodiscard]] virtual bool Send(std::string& bytes) = 0;
  virtual void Close() = 0;

  virtual size_t unsent() const = 0;
  // Whether anything that it was given may have reached the server.
  virtual bool has_sent() const = 0;
  // Why TLS has failed, if it has.
  virtual std::string error() const { return {}; }
};

// Any number of clients can share one. It must outlive them, and not be polled after one of them is
// destroyed.
class Environment {
 public:
  class Alarm;

 private:
  // The alarms that ring at one instant, in the order in which they were set. All the reads of a
  // turn are in one, so few of them touch the tree.
  struct Group {
    Alarm* first = nullptr;
    Alarm* last = nullptr;
  };
  using Groups = std::map<Instant, Group>;

 public:
  class Flushable {
   public:
    virtual void Flush() = 0;

   protected:
    ~Flushable() = default;
  };

  // Setting and cancelling seldom allocate, since every request does both.
  class Alarm {
   public:
    Alarm(Environment& environment, std::function<void()> ring);
    Alarm(const Alarm&) = delete;
    ~Alarm() { Cancel(); }

    void Set(Instant when);
    // Sets it unless it will ring by then anyway.
    void SetNoLaterThan(Instant when);
    void Cancel();

   private:
    friend Environment;

    Environment& environment_;
    // Of its Group, while it is set.
    Groups::iterator group_;
    Alarm* previous_ = nullptr;
    Alarm* next_ = nullptr;
    bool is_set_ = false;
    std::function<void()> ring_;
  };

  explicit Environment(const Clock& clock) : clock_(clock) {}
  Environment(const Environment&) = delete;
  virtual ~Environment() = default;

  Instant now() const { return clock_.Now(); }
  WallMs wall_now() const { return clock_.WallNow(); }
  // For seeds and names. It may be slow.
  virtual uint64_t Entropy() = 0;
  // It changes on both sides of a fork().
  virtual uint64_t forks() const { return 0; }

  virtual std::unique_ptr<Stream> NewStream(Stream::Listener& listener) = 0;
  // As far as is known without waiting.
  virtual size_t CountAddresses(const std::string& host) = 0;
  // So that its first dial need not wait for a name server. False if `host` is not a name.
  virtual bool LookUpAhead(const std::string& /*host*/) { return false; }

  // One turn: Flush(), wait for input, BeginInput(), give the streams' input to their listeners,
  // RingAlarms() and Flush().
  virtual void Poll(Duration wait) = 0;
  Duration NextTimeout() const;
  // Sends what is queued.
  void Flush();
  // So that all that one turn queues for a connection leaves in one message.
  void FlushSoon(Flushable& one) { unflushed_.push_back(&one); }
  // When input was last looked for. A reply may have been waiting unseen since then.
  Instant polled_at() const { return polled_at_; }

 protected:
  // Before the input is read, so that a reply which has arrived is never called late.
  void BeginInput() { polled_at_ = now(); }
  // In place of that, if another loop has found none at that time.
  void NoteNoInput(Instant at) { polled_at_ = std::max(polled_at_, at); }
  void RingAlarms();

 private:
  Groups::iterator GroupAt(Instant when);

  const Clock& clock_;
  Instant polled_at_;
  Groups alarms_;
  // The one that was joined last, or the end.
  Groups::iterator latest_group_ = alarms_.end();
  std::vector<Groups::node_type> spare_groups_;
  std::vector<Flushable*> unflushed_;
};

}  // namespace gimbal::client
