#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>

namespace gimbal {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

inline double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

inline timespec ToTimespec(Duration duration) { return {duration / 1s, (duration % 1s).count()}; }
inline Duration FromTimespec(const timespec& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }

// A reading of one process's monotonic clock; it means nothing to another process.
using Instant = std::chrono::time_point<struct MonotonicTag, Duration>;

// Milliseconds since 1970. Used for expiry and for display, never to order events.
using WallMs = int64_t;

// Protocol code learns the time only from here, so that a simulator can supply it.
class Clock {
 public:
  virtual ~Clock() = default;

  // Keeps counting while the process or the machine is suspended: promises depend on that.
  virtual Instant Now() const = 0;
  virtual WallMs WallNow() const = 0;
  // The processor's counter, at some steady rate. It may count through a pause that Now() misses.
  virtual uint64_t Ticks() const { return 0; }
  // For TIME alone.
  virtual int64_t WallMicros() const { return WallNow() * 1000; }
  // The processor time that the calling thread has used. In virtual time, work takes none.
  virtual Duration ThreadTime() const { return {}; }
};

}  // namespace gimbal
