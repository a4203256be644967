#include "store/paging/region.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <thread>

#include "base/check.h"
#include "store/paging/crew.h"

namespace gimbal {
namespace {

constexpr size_t kSmallStepBytes = 64 * kKiB;
constexpr size_t kBytesBetweenYields = 32 * kKiB;

// A region starts on small pages, so that a nearly empty server stays small.
constexpr size_t kHugeFromBytes = 4 * kMiB;

// Each release interrupts every core that runs a shard, so a large surplus goes in large steps.
constexpr size_t kReleaseBytesMax = 8 * kMiB;
constexpr size_t kReleaseShare = 4;

size_t EndOfHugePage(size_t offset) { return RoundUp(offset + 1, kHugePageBytes); }

// A fault locks only this mapping; MADV_POPULATE_WRITE would hold the whole process's mmap lock,
// and at low priority. The shard may have got here first, so the write must change nothing.
__attribute__((no_sanitize("thread"))) void Touch(char* page) {
  __atomic_fetch_add(static_cast<volatile char*>(page), 0, __ATOMIC_RELAXED);
}

}  // namespace

Region::Region(size_t capacity, bool huge_pages)
    : capacity_(RoundUp(capacity, kHugePageBytes)),
      huge_from_(huge_pages ? kHugeFromBytes : capacity_),
      mapping_(mmap(nullptr, capacity_ + kHugePageBytes, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
  CHECK(mapping_ != MAP_FAILED);
  const auto address = reinterpret_cast<uintptr_t>(mapping_);
  base_ = static_cast<char*>(mapping_) + (RoundUp(address, kHugePageBytes) - address);
  // A core dump would hold users' data, and keep the sockets open for as long as it takes.
  madvise(base_, capacity_, MADV_DONTDUMP);
  // A kernel without huge pages refuses both, which costs only speed.
  madvise(base_, huge_from_, MADV_NOHUGEPAGE);
  madvise(base_ + huge_from_, capacity_ - huge_from_, MADV_HUGEPAGE);
}

Region::~Region() { munmap(mapping_, capacity_ + kHugePageBytes); }

// Each side announces its move and then looks at the other's (see ReleaseStep), so at least one
// of them notices a clash.
size_t Region::SetTop(size_t top) {
  CHECK(top <= capacity_);
  const size_t old_top = top_.exchange(top);
  const Pages releasing = releasing_;
  RaiseEdge(RoundUpToStep(top));
  const size_t from = releasing.first * kSmallStepBytes;
  const bool clash = releasing.end != 0 && old_top <= from && from < top;
  return clash ? EndOfHugePage(releasing.end * kSmallStepBytes - 1) : 0;
}

size_t Region::BytesAhead() const {
  const size_t edge = edge_;
  return edge - std::min(edge, Top());
}

size_t Region::SurplusBytes() const {
  const size_t edge = edge_;
  return edge - std::min(edge, SurplusFrom());
}

bool Region::FaultStep(Crew& crew) {
  const size_t from = edge_;
  const size_t goal = RoundUpToStep(std::min(capacity_, Top() + Reserve()));
  if (from >= goal) return false;
  const size_t to = std::min(goal, EndOfHugePage(from) + (crew.Size() - 1) * kHugePageBytes);
  crew.Run((to - from + kHugePageBytes - 1) / kHugePageBytes, [&](size_t job) {
    const size_t start = from + job * kHugePageBytes;
    const size_t end = std::min(to, start + kHugePageBytes);
    for (size_t page = start; page < end; page += kPageBytes) {
      Touch(base_ + page);
      // A shard may be waiting for this core.
      if (page % kBytesBetweenYields == 0) std::this_thread::yield();
    }
  });
  RaiseEdge(to);
  return true;
}

bool Region::ReleaseStep() {
  size_t edge = edge_;
  const size_t surplus_from = SurplusFrom();
  if (edge <= surplus_from) return false;
  const size_t wanted = std::min((edge - surplus_from) / kReleaseShare, kReleaseBytesMax);
  const size_t from = std::max(surplus_from, EndOfHugePage(edge - wanted - 1) - kHugePageBytes);
  releasing_ = {static_cast<uint32_t>(from / kSmallStepBytes),
                static_cast<uint32_t>(edge / kSmallStepBytes)};
  if (Top() <= from) {
    madvise(base_ + from, edge - from, MADV_DONTNEED);
    edge_.compare_exchange_strong(edge, from);
    RaiseEdge(RoundUpToStep(Top()));
  }
  releasing_ = Pages{};
  return true;
}

size_t Region::RoundUpToStep(size_t offset) const {
  return RoundUp(offset, offset > huge_from_ ? kHugePageBytes : kSmallStepBytes);
}

// Twice the reserve, so that a top that wavers does not fault and release the same pages.
size_t Region::SurplusFrom() const {
  return RoundUpToStep(std::max<size_t>(kept_, Top() + 2 * Reserve()));
}

void Region::RaiseEdge(size_t edge) {
  size_t old_edge = edge_;
  while (old_edge < edge && !edge_.compare_exchange_weak(old_edge, edge)) continue;
}

}  // namespace gimbal
