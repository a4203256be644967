#pragma once

#include <cstddef>
#include <string>
#include <utility>

namespace gimbal {

// One connection's replies that are ready, but are behind one that is not. They share a buffer, so
// that a pipeline with writes in it allocates once.
class LaterReplies {
 public:
  // To append to.
  std::string& Back() {
    if (bytes_.empty()) bytes_.reserve(kFirstBytes);
    return bytes_;
  }

  // How much has been appended since the last call.
  size_t CountNew() { return bytes_.size() - std::exchange(counted_, bytes_.size()); }

  // They must have been counted.
  void MoveFront(size_t bytes, std::string& out) {
    out.append(bytes_, front_, bytes);
    front_ += bytes;
    if (2 * front_ < bytes_.size()) return;
    bytes_.erase(0, front_);
    counted_ -= std::exchange(front_, 0);
    if (bytes_.empty() || bytes_.capacity() > kFirstBytes + 4 * bytes_.size()) {
      bytes_.shrink_to_fit();
    }
  }

  size_t SpareBytes() const { return bytes_.capacity() - (bytes_.size() - front_); }

 private:
  // A server's part of a typical batch.
  static constexpr size_t kFirstBytes = 4000;

  std::string bytes_;
  size_t front_ = 0;
  size_t counted_ = 0;
};

}  // namespace gimbal
