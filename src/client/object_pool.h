#pragma once

#include <deque>
#include <vector>

namespace gimbal::client {

// Hands objects out again as they were left, so that their buffers need no new allocation.
template <typename T>
class ObjectPool {
 public:
  // The arguments are used only if a new object must be made.
  template <typename... Arguments>
  T& Acquire(Arguments&... arguments) {
    if (free_.empty()) return objects_.emplace_back(arguments...);
    T& object = *free_.back();
    free_.pop_back();
    return object;
  }

  void Release(T& object) { free_.push_back(&object); }

  size_t in_use() const { return objects_.size() - free_.size(); }

 private:
  std::deque<T> objects_;
  std::vector<T*> free_;
};

}  // namespace gimbal::client
