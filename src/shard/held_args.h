#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstddef>
#include <memory>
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
    if (total > small_.size()) large_ = std::make_unique_for_overwrite<char[]>(total);
    bytes_ = total;
    views_.reserve(args.size());
    char* next = large_ ? large_.get() : small_.data();
    for (const std::string_view arg : args) {
      views_.emplace_back(next, arg.size());
      next += arg.copy(next, arg.size());
    }
  }

  // Frees what was allocated.
  void Clear() {
    large_.reset();
    bytes_ = 0;
    views_.clear();
  }

  Args args() const { return views_; }
  size_t MemoryBytes() const { return bytes_ + views_.size() * sizeof(std::string_view); }

 private:
  std::array<char, 48> small_{};
  std::unique_ptr<char[]> large_;
  size_t bytes_ = 0;
  absl::InlinedVector<std::string_view, 2> views_;
};

}  // namespace gimbal
