#pragma once

// Two aids that show the tests reach what they claim to. A mark names a rare branch, so that a
// test can demand it was taken. A planted bug switches one safety rule off, so that a test can
// demand the checkers notice; outside the "planted" build it compiles to `false`.

#include <string_view>

namespace gimbal {

class MarkListener {
 public:
  virtual ~MarkListener() = default;
  virtual void OnMark(std::string_view name) = 0;
};

inline thread_local MarkListener* mark_listener = nullptr;

inline void Mark(std::string_view name) {
  if (mark_listener != nullptr) mark_listener->OnMark(name);
}

#ifdef GIMBAL_PLANTED_BUGS
inline thread_local std::string_view planted_bug;
inline bool Planted(std::string_view bug) { return bug == planted_bug; }
#else
constexpr bool Planted(std::string_view /*bug*/) { return false; }
#endif

}  // namespace gimbal
