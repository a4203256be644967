#include "store/paging/region.h"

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

Region::Region(const KeptPages& start, bool huge_pages)
    : pages_(start.pages),
      capacity_(pages_->Capacity()),
      huge_from_(huge_pages ? kHugeFromBytes : capacity_),
      base_(pages_->Base()),
      huge_until_(std::max(huge_from_, start.huge_until)),
      top_(start.top),
      edge_(RoundUpToStep(start.top)) {
  pages_->UseHugePagesFrom(huge_from_);
  // The last process had a reserve there.
  if (start.top > 0) pages_->GiveBack(edge_, capacity_);
}

// A release that has begun may reach below the top; no later one does.
KeptPages Region::Leave() const {
  while (Releasing()) std::this_thread::yield();
  const size_t huge_until = huge_from_ == capacity_ ? 0 : huge_until_.load();
  return {pages_, Top(), std::min(huge_until, RoundUp(Top(), kHugePageBytes))};
}

// Each side announces its move and then looks at the other's (see ReleaseStep), so at least one
// of them notices a clash.
size_t Region::SetTop(size_t top) {
  CHECK(top <= capacity_);
  const size_t old_top = top_.exchange(top);
  const Steps releasing = releasing_;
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
  std::atomic<bool> all_huge = true;
  const size_t first = EndOfHugePage(from) - kHugePageBytes;
  crew.Run((to - first + kHugePageBytes - 1) / kHugePageBytes, [&](size_t job) {
    const size_t start = std::max(from, first + job * kHugePageBytes);
    const size_t end = std::min(to, EndOfHugePage(start));
    if (pages_->IsShared() && start >= huge_from_) {
      // The kernel makes no huge page where there is none at all.
      Touch(base_ + start);
      if (pages_->MakeHuge(start)) return;
      all_huge = false;
    }
    for (size_t page = start; page < end; page += kPageBytes) {
      Touch(base_ + page);
      // A shard may be waiting for this core.
      if (page % kBytesBetweenYields == 0) std::this_thread::yield();
    }
  });
  if (all_huge && huge_until_ >= from) huge_until_ = std::max<size_t>(huge_until_, to);
  RaiseEdge(to);
  return true;
}

bool Region::JoinStep() {
  Touch(base_ + huge_until_);
  if (!pages_->MakeHuge(huge_until_)) return false;
  huge_until_ += kHugePageBytes;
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
    pages_->GiveBack(from, edge);
    huge_until_ = std::min<size_t>(huge_until_, std::max(from, huge_from_));
    edge_.compare_exchange_strong(edge, from);
    RaiseEdge(RoundUpToStep(Top()));
  }
  releasing_ = Steps{};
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
