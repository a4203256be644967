#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "wire/message.h"

namespace gimbal {

// The messages that wait for their turn on one connection. They leave in order, and a long one
// leaves in pieces, so that the connection can send a ping between any two frames.
//
// Like the network, the queue may lose a message: it drops one when it is full, and when the same
// seal, log or entries are waiting already. The protocol repeats those if a later ping is
// answered first, which on a slow link would otherwise fill the queue with copies.
class SendQueue {
 public:
  // A piece takes under 3 ms at 100 Mbit/s, and is large enough to pay for its system call.
  static constexpr size_t kPieceBytes = size_t{32} * 1024;
  // The windows of several tablets. One more message of any size is let in.
  static constexpr size_t kBytesMax = size_t{64} * 1024 * 1024;

  void Push(const Message& message);
  bool empty() const { return waiting_.empty(); }
  // An Install or a Sealed.
  bool HoldsALog() const { return logs_ > 0; }
  size_t bytes() const { return bytes_ - bytes_popped_; }

  // Appends about one piece's worth of frames.
  void PopFrames(std::string& out);

 private:
  // The kind of message, its tablet, and the range of entries in an Append.
  using Subject = std::tuple<size_t, TabletRef, Version, size_t>;

  struct Waiting {
    std::string encoded;
    std::optional<Subject> subject;
    bool is_log = false;
  };

  static std::optional<Subject> SubjectOf(const Message& message);

  std::deque<Waiting> waiting_;
  std::set<Subject> subjects_;
  size_t bytes_ = 0;
  size_t logs_ = 0;
  // Of the first message.
  size_t bytes_popped_ = 0;
};

}  // namespace gimbal
