#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <string_view>

#include "command/request_parser.h"

namespace gimbal {

// A copy of a request's arguments. Those of an ordinary read need no allocation.
class HeldArgs {
 public:
  HeldArgs() = default;
  HeldArgs(const HeldArgs&) = delete;
  HeldArgs& operator=(const HeldArgs&) = delete;

  // It must be empty.
  void Assign(Args args) {
    size_t total = 0;
    for (const std::string_view arg : args) total += arg.size();
    bytes_.reserve(total);
    views_.reserve(args.size());
    for (const std::string_view arg : args) bytes_.insert(bytes_.end(), arg.begin(), arg.end());
    const char* next = bytes_.data();
    for (const std::string_view arg : args) {
      views_.emplace_back(next, arg.size());
      next += arg.size();
    }
  }

  // Frees what was allocated.
  void Clear() {
    bytes_.clear();
    views_.clear();
  }

  Args args() const { return views_; }
  size_t MemoryBytes() const { return bytes_.size() + views_.size() * sizeof(std::string_view); }

 private:
  absl::InlinedVector<char, 56> bytes_;
  absl::InlinedVector<std::string_view, 2> views_;
};

}  // namespace gimbal
