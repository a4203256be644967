#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace gimbal {

// Puts one connection's replies into its output: in the order of the requests or, once it is
// numbered, as they come, each after its request's number.
//
// Each request calls Begin(), and then either End() or, if its reply is not ready, Reserve().
class ReplyQueue {
 public:
  // Nothing may be reserved. The next request gets that number.
  void BeginNumbering(uint64_t next = 0);
  uint64_t next_number() const { return next_number_; }
  bool is_numbered() const { return is_numbered_; }

  // Returns where the reply should be appended: `output`, if nothing must go before it.
  std::string& Begin(std::string& output) {
    return is_numbered_ || !empty() ? BeginBehindSomething(output) : output;
  }
  void End() {
    if (!empty()) CountAppended();
  }
  // Nothing must have been appended. Returns the number to complete it by, at any later time.
  uint64_t Reserve(std::string& output);
  void Complete(uint64_t number, std::string&& reply, std::string& output);

  // These three are of the replies that must keep their order, ready or not.
  bool empty() const { return replies_ == 0; }
  size_t replies() const { return replies_; }
  size_t bytes() const { return bytes_; }
  // All that it has allocated.
  size_t MemoryBytes() const {
    return bytes_ + places_.capacity() * sizeof(Place) + behind_.capacity() -
           (behind_.size() - front_);
  }
  void ReleaseSpareMemory();

 private:
  struct Place {
    std::string reply;
    bool is_complete = false;
    // Of the requests that came next and were answered at once.
    uint32_t later_count = 0;
    size_t later_bytes = 0;
  };

  std::string& BeginBehindSomething(std::string& output);
  void CountAppended();
  void Flush(std::string& output);

  // Those before `first_place_` have been flushed. The last has the number before the next.
  std::vector<Place> places_;
  size_t first_place_ = 0;
  uint64_t next_number_ = 0;
  // The replies that were ready at once share a buffer, so that a pipeline with writes in it
  // allocates once. Those before `front_` have been flushed, and those before `counted_` belong to
  // a place.
  std::string behind_;
  size_t front_ = 0;
  size_t counted_ = 0;
  size_t replies_ = 0;
  size_t bytes_ = 0;
  // Where in the output the last number begins.
  size_t number_at_ = 0;
  bool is_numbered_ = false;
};

}  // namespace gimbal
