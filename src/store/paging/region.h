#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "store/paging/pages.h"

namespace gimbal {

class Crew;

// A range of addresses that one shard uses from the bottom up, while the pager keeps the pages
// just above present and gives back the rest. Neither thread ever waits for the other.
//
//   | in use | reserve | surplus | not resident
//   0       top                 edge
class Region {
 public:
  Region(const KeptPages& start, bool huge_pages);

  Region(const Region&) = delete;
  Region& operator=(const Region&) = delete;

  // For the shard.

  char* Base() const { return base_; }
  // As they are now. The top must not move again.
  KeptPages Leave() const;

  // Returns 0, unless the new part holds pages that the pager is giving back at this very moment.
  // Then it returns where those end: from the old top to there, nothing may be stored until
  // Releasing() has been false.
  size_t SetTop(size_t top);
  bool Releasing() const { return releasing_.load().end != 0; }

  // Bulk data is coming, and is expected to raise the top by this much.
  void ExpectBulk(size_t bytes) { expected_top_ = Top() + bytes; }

  // For both.

  size_t Top() const { return top_; }
  size_t Reserve() const { return reserve_; }
  size_t BytesAhead() const;
  size_t SurplusBytes() const;

  // For the pager. The steps return whether there was one to take.

  void SetReserve(size_t bytes) { reserve_ = bytes; }
  // Pages below this offset are no surplus, however far the top has fallen.
  void SetKept(size_t offset) { kept_ = offset; }
  // The top that was last expected, if any has been since the last call; otherwise 0.
  size_t TakeExpectedTop() { return expected_top_.exchange(0); }
  bool FaultStep(Crew& crew);
  bool ReleaseStep();
  // Shared memory has small pages where the shard took the faults itself, or no huge one was to be
  // had. The kernel joins only private ones by itself. This joins the lowest, unless that fails.
  bool HasSmallPages() const { return pages_->IsShared() && huge_until_ < edge_; }
  bool JoinStep();

 private:
  // In the smallest steps by which the edge moves, so that both ends can be read at once.
  struct alignas(uint64_t) Steps {
    uint32_t first;
    uint32_t end;
  };

  size_t RoundUpToStep(size_t offset) const;
  size_t SurplusFrom() const;
  void RaiseEdge(size_t edge);

  const std::shared_ptr<Pages> pages_;
  const size_t capacity_;
  const size_t huge_from_;
  char* const base_;
  std::atomic<size_t> huge_until_;
  std::atomic<size_t> top_ = 0;
  std::atomic<size_t> edge_ = 0;
  std::atomic<size_t> reserve_ = 0;
  std::atomic<size_t> kept_ = 0;
  std::atomic<size_t> expected_top_ = 0;
  std::atomic<Steps> releasing_ = Steps{};
};

}  // namespace gimbal
