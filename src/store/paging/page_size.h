#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

namespace gimbal {

// Chooses between huge pages and small ones.
//
// Huge pages make reads quicker, and one usually faults in within 0.2 ms. But in a virtual machine
// whose host must find the memory too it takes 4 ms and more, while small pages may still come
// quickly. A fault cannot be interrupted, and bulk data needs hundreds a second. So where that has
// been seen, bulk data may get small pages, until the kernel has joined them up. See
// journal/faulting-and-freeing.md.
class PageSize {
 public:
  enum class Need : uint8_t {
    kNothing,
    // Bulk data is waiting for pages.
    kSpeed,
    // Shards may be waiting for the CPU that takes the faults.
    kShortFaults,
  };

  PageSize();
  ~PageSize() { SetSmall(false); }

  // Takes `step`, which returns whether it faulted any pages in; and so does this.
  bool Fault(Need need, absl::FunctionRef<bool()> step);

 private:
  void SetSmall(bool small);

  // Whoever started the process has turned huge pages off for it.
  const bool always_small_;
  bool small_ = false;
  int quick_steps_wanted_ = 0;
  // How many more steps with small pages were slow than quick, lately.
  int slow_small_steps_ = 0;
  // For so many steps small pages are taken to be no quicker.
  int huge_steps_due_ = 0;
};

}  // namespace gimbal
