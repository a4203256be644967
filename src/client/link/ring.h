#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

namespace gimbal::client {

// A queue whose elements are found by their *place*, which counts all that were ever added. Unlike
// a deque it allocates nothing while its size is steady. Adding may move the elements.
template <typename T>
class Ring {
 public:
  uint64_t begin_place() const { return begin_; }
  uint64_t end_place() const { return end_; }
  size_t size() const { return end_ - begin_; }
  bool empty() const { return begin_ == end_; }

  T& operator[](uint64_t place) { return elements_[place & mask_]; }
  const T& operator[](uint64_t place) const { return elements_[place & mask_]; }
  const T& front() const { return (*this)[begin_]; }

  void Add(const T& element) {
    if (size() > mask_) Grow();
    (*this)[end_++] = element;
  }
  void DropFront() {
    if (++begin_ == end_ && mask_ >= kKeptMax) Resize(kFirstSize);
  }

 private:
  static constexpr size_t kFirstSize = 4;
  static constexpr size_t kKeptMax = 1024;

  void Grow() { Resize(2 * elements_.size()); }
  void Resize(size_t capacity) {
    std::vector<T> moved(capacity);
    for (uint64_t place = begin_; place < end_; ++place)
      moved[place & (capacity - 1)] = (*this)[place];
    elements_ = std::move(moved);
    mask_ = capacity - 1;
  }

  std::vector<T> elements_ = std::vector<T>(kFirstSize);
  uint64_t mask_ = kFirstSize - 1;
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
};

}  // namespace gimbal::client
