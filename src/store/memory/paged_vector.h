#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

namespace gimbal {

// A vector that is tiny while short, and never moves more than one page of elements to grow.
template <typename T>
class PagedVector {
 public:
  size_t Size() const { return size_; }

  T& operator[](size_t i) { return const_cast<T&>(std::as_const(*this)[i]); }
  const T& operator[](size_t i) const {
    return i < kPageSize ? first_[i] : (*rest_)[i / kPageSize - 1][i % kPageSize];
  }
  // For a loop over random places, in which the branch of operator[] could not be predicted.
  const T& WithoutBranch(size_t i) const {
    if (!rest_) return first_[i];
    const size_t is_later = i >= kPageSize ? 1 : 0;
    const std::array pages{first_.data(), std::as_const((*rest_)[i / kPageSize - is_later]).data()};
    return pages[is_later][i % kPageSize];
  }
  T& Back() { return (*this)[size_ - 1]; }

  T& Append() {
    if (size_++ < kPageSize) return first_.emplace_back();
    if (!rest_) rest_ = std::make_unique<std::vector<std::vector<T>>>();
    if (size_ % kPageSize == 1) rest_->emplace_back().reserve(kPageSize);
    return rest_->back().emplace_back();
  }

  void PopBack() {
    if (--size_ < kPageSize) {
      first_.pop_back();
      if (size_ <= first_.capacity() / 4) first_.shrink_to_fit();
    } else {
      rest_->back().pop_back();
      if (rest_->back().empty()) rest_->pop_back();
      if (rest_->empty()) rest_.reset();
    }
  }

 private:
  static constexpr size_t kPageSize = 256;

  size_t size_ = 0;
  absl::InlinedVector<T, 1> first_;
  std::unique_ptr<std::vector<std::vector<T>>> rest_;
};

}  // namespace gimbal
