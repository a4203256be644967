#pragma once

#include <atomic>
#include <cstddef>

namespace gimbal {

class Crew;

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;

// A range of addresses that one shard uses from the bottom up, while the pager keeps the pages
// just above present and gives back the rest. Neither thread ever waits for the other.
//
//   | in use | reserve | surplus | not resident
//   0       top                 edge
class Region {
 public:
  Region(size_t capacity, bool huge_pages);
  ~Region();

  Region(const Region&) = delete;
  Region& operator=(const Region&) = delete;

  // For the shard.

  char* Base() const { return base_; }

  // Returns 0, unless the new part holds pages that the pager is giving back at this very moment.
  // Then it returns where those end: from the old top to there, nothing may be stored until
  // Releasing() has been false.
  size_t SetTop(size_t top);
  bool Releasing() const { return releasing_from_ != kNowhere; }

  // For both.

  size_t Top() const { return top_; }
  size_t Reserve() const { return reserve_; }
  size_t BytesAhead() const;
  size_t SurplusBytes() const;

  // For the pager. A step is at most one huge page a thread; both return whether there was one to
  // take.

  void SetReserve(size_t bytes) { reserve_ = bytes; }
  bool FaultStep(Crew& crew);
  bool ReleaseStep();

 private:
  static constexpr size_t kNowhere = ~size_t{0};

  size_t RoundUpToStep(size_t offset) const;
  size_t SurplusFrom() const;
  void RaiseEdge(size_t edge);

  size_t capacity_;
  size_t huge_from_;
  void* mapping_;
  char* base_;
  std::atomic<size_t> top_ = 0;
  std::atomic<size_t> edge_ = 0;
  std::atomic<size_t> reserve_ = 0;
  std::atomic<size_t> releasing_from_ = kNowhere;
};

}  // namespace gimbal
