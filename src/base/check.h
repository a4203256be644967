#pragma once

namespace gimbal {

[[noreturn]] void CheckFailed(const char* condition, const char* file, int line);

}  // namespace gimbal

// Crashes on a broken invariant, in release builds too. Never for bad input, which is expected.
#define CHECK(condition)                                                                     \
  (__builtin_expect(!(condition), 0) ? ::gimbal::CheckFailed(#condition, __FILE__, __LINE__) \
                                     : void())
