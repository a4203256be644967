#pragma once

#include <cstddef>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "io/poller.h"

struct io_uring;
struct io_uring_buf_ring;
struct io_uring_cqe;
struct io_uring_sqe;

namespace gimbal {

// Does the receiving and sending of many sockets through io_uring: one multishot receive each, into
// shared buffers, and one system call for all of a turn's sends. To its users it looks like
// non-blocking sockets under a level-triggered poller. Only the thread that made it may use it.
class Ring {
 public:
  struct Channel {
    int fd = -1;
    uint64_t token = 0;
    Readiness wanted{.read = true};
    std::string received;
    std::string sending;
    bool receiving = false;
    bool cancelled = false;
    bool ended = false;
    bool failed = false;
    bool closed = false;
    bool active = false;
    std::list<Channel>::iterator place;
  };

  // Null if the kernel forbids io_uring, or is older than 6.1. `others` is waited for as well.
  static std::unique_ptr<Ring> Open(Poller& others);
  ~Ring();

  Channel& Add(int fd, uint64_t token);
  void Want(Channel& channel, Readiness wanted);
  void Remove(Channel& channel);

  // As Socket's.
  std::optional<size_t> Receive(Channel& channel, std::span<char> into);
  std::optional<size_t> Send(Channel& channel, std::string_view bytes);

  void Submit();
  // As Poller's.
  void Wait(Duration timeout, std::vector<Poller::Event>& events);

 private:
  enum Operation : uint8_t { kReceive, kSend, kCancel, kPollOthers };

  explicit Ring(Poller& others);

  io_uring_sqe* NewRequest(Operation operation, Channel* channel);
  void Provide(unsigned buffer);
  void Reap();
  void OnReceived(Channel& channel, const io_uring_cqe& completion);
  void Activate(Channel& channel);
  void Report(std::vector<Poller::Event>& events);
  void SteerReceiving(Channel& channel);

  Poller& others_;
  bool polling_others_ = false;
  bool others_ready_ = false;
  std::unique_ptr<io_uring> ring_;
  bool opened_ = false;
  io_uring_buf_ring* provided_;
  std::vector<char> buffers_;
  std::list<Channel> channels_;
  // Those that may be ready.
  std::vector<Channel*> active_;
};

}  // namespace gimbal
