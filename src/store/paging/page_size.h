#pragma once

#include <absl/functional/function_ref.h>

namespace gimbal {

// Chooses between huge pages and small ones.
//
// A fault cannot be interrupted. That of a huge page takes 0.2 ms, but 4 ms and more in a virtual
// machine whose host must find the memory too, and bulk data needs hundreds a second. So where that
// has been seen, and the pager has no CPU to itself, bulk data gets small pages. They
// make reads a little slower, until the kernel has joined them up. See
// journal/faulting-and-freeing.md.
class PageSize {
 public:
  PageSize();
  ~PageSize() { SetSmall(false); }

  // Takes `step`, which returns whether it faulted any pages in; and so does this.
  bool Fault(bool shards_would_wait, absl::FunctionRef<bool()> step);

 private:
  void SetSmall(bool small);

  // Whoever started the process has turned huge pages off for it.
  const bool always_small_;
  bool small_ = false;
  int quick_steps_wanted_ = 0;
};

}  // namespace gimbal
