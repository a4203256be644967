#pragma once

#include <cstddef>
#include <list>
#include <string>

#include "shard/request.h"

namespace gimbal {

// Puts one connection's replies into the order of its requests.
//
// A reply that is ready at once is appended to Tail(). Any other gets a place from Reserve(), which
// may be completed at any later time and in any order. Between calls to Flush(), places do not
// move.
class ReplyQueue {
 public:
  // Where the reply of a request that has just arrived should be written: straight into `output`
  // if nothing is ahead of it. Call NoteAppended() once it is there.
  std::string& Tail(std::string& output) {
    if (places_.empty()) return output;
    if (behind_.empty()) behind_.reserve(kFirstBytes);
    return behind_;
  }
  void NoteAppended() {
    if (!places_.empty()) CountAppended();
  }

  // The place is complete once its state is kAnswered. Call Recount() after changing its contents.
  Request& Reserve();
  void Recount(Request& request);

  // Moves the replies at the front that are complete into `output`. Returns whether there were any.
  bool Flush(std::string& output);

  // Oldest first.
  std::list<Request>& places() { return places_; }
  const std::list<Request>& places() const { return places_; }
  bool empty() const { return places_.empty(); }
  // These two include the replies that were ready at once.
  size_t replies() const { return replies_; }
  size_t bytes() const { return bytes_; }
  // All that it has allocated.
  size_t MemoryBytes() const {
    return bytes_ + places_.size() * sizeof(Request) + behind_.capacity() -
           (behind_.size() - front_);
  }

 private:
  // A server's part of a typical batch.
  static constexpr size_t kFirstBytes = 4000;

  void CountAppended();

  std::list<Request> places_;
  // The replies that were ready at once share a buffer, so that a pipeline with writes in it
  // allocates once. Those before `front_` have been flushed, and those before `counted_` belong to
  // a place.
  std::string behind_;
  size_t front_ = 0;
  size_t counted_ = 0;
  size_t replies_ = 0;
  size_t bytes_ = 0;
};

}  // namespace gimbal
