#include "store/memory/memory_pool.h"

#include <sched.h>

#include "base/check.h"
#include "store/paging/pager.h"
#include "store/paging/resident.h"

// jemalloc's control function. It is null in programs that use another allocator.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int mallctl(const char*, void*, size_t*, void*, size_t) __attribute__((weak));

namespace gimbal {
namespace {

constexpr size_t kHeadroomShare = 64;
constexpr size_t kCopiesHeadroomShare = 256;
constexpr size_t kAllowancesShare = 16;
constexpr size_t kLeewayShare = 8;
// Uncommitted entries are on the heap. This is 250 MB/s for a tablet that commits in a millisecond.
constexpr size_t kLeewayBytesMax = 256 * kKiB;

// With the clients' assured share, this keeps a server of 1 GiB or more within 1.1 times its
// budget.
constexpr size_t kOverrunShare = 32;
constexpr size_t kOverrunBytesMin = 32 * kMiB;

// Below this, rounding each shard up to a huge page would overrun the headroom.
constexpr size_t kHugePagesBudgetMin = 512 * kMiB;

// The program alone takes 25 MiB, which a small budget cannot spare. Nor may a crowd of clients,
// with their buffers, stop copies short of the nine tenths at which the coordinator calls a server
// full.
constexpr size_t kOverheadBudgetMin = 1024 * kMiB;
constexpr size_t kOverheadShareMax = 12;

// A full store leaves clients a sixteenth of the budget, which with the allocator's slack keeps the
// process within 1.1 times it. Even the smallest server has room for the largest transaction.
constexpr size_t kAssuredClientShare = 16;
constexpr size_t kAssuredClientBytesMin = 32 * kMiB;
constexpr size_t kClientRoomShare = 3;

// The heap is trimmed between turns, so that must begin far enough below 1.1 times the budget for
// the largest request and its reply, each copied once as its buffer grows.
constexpr size_t kResidentExcessShare = 10;
constexpr size_t kTurnBytesMax = 64 * kMiB;
constexpr size_t kTrimMarginShareMin = 20;
constexpr size_t kTrimMarginShareMax = 8;
constexpr const char* kPurgeAllArenas = "arena.4096.purge";

// In a virtual machine whose host must find the pages too, one thread faults in only 0.5 GB/s.
constexpr int kPagerHelpersMax = 3;

// Storing never fails, so a region has addresses for well over the budget. They cost nothing.
constexpr size_t kSpareAddresses = 1024 * kMiB;

// On one CPU they would only take turns, and no page would be ready until all were.
size_t CountPagerHelpers() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  return std::clamp(CPU_COUNT(&allowed) - 1, 0, kPagerHelpersMax);
}

// A top within the first bytes is an empty arena's end mark, and is not worth showing.
size_t ChargeFor(size_t top) { return top - std::min(top, alignof(max_align_t)); }

}  // namespace

std::string MemoryPool::WhyNotShared(size_t budget) {
  return Pages::WhyNotShared(AddressesPerRegion(budget), budget >= kHugePagesBudgetMin);
}

MemoryPool::MemoryPool(size_t budget_bytes, Backing backing, PagerOptions pager)
    : budget_(budget_bytes),
      backing_(backing),
      admitted_max_(budget_bytes - budget_bytes / kHeadroomShare),
      copied_max_(budget_bytes - budget_bytes / kCopiesHeadroomShare) {
  if (backing != Backing::kHeap) {
    const size_t helpers = budget_ >= kHugePagesBudgetMin ? CountPagerHelpers() : 0;
    pager_ = std::make_unique<Pager>(
        regions_, helpers, pager, [this] { return budget_ - std::min(budget_, Taken()); },
        [this] { MeasureOverhead(); });
  }
}

MemoryPool::~MemoryPool() = default;

void MemoryPool::MeasureOverhead() {
  if (budget_ < kOverheadBudgetMin) return;
  // In this order, so that a region that grows meanwhile is not taken for overhead.
  size_t rest = ResidentBytes();
  regions_.ForEach(
      [&](const Region& region) { rest -= std::min(rest, region.Top() + region.BytesAhead()); });
  SetOverhead(std::min(rest, budget_ / kOverheadShareMax));
}

void MemoryPool::SetOverhead(size_t bytes) {
  const size_t beside_data = admitted_max_ - std::min(admitted_max_, Used());
  admitted_overhead_ = std::min(bytes, std::max(admitted_overhead_.load(), beside_data));
  overhead_ = bytes;
}

size_t MemoryPool::Allowance() const {
  return Unreserved() / (kAllowancesShare * std::max<size_t>(reservations_, 1));
}

size_t MemoryPool::Leeway() const {
  const size_t taken = Used() + admitted_overhead_.load(std::memory_order_relaxed);
  return std::min((budget_ - std::min(budget_, taken)) / kLeewayShare, kLeewayBytesMax);
}

bool MemoryPool::IsOverrun() const {
  const size_t tolerated = std::max(budget_ / kOverrunShare, kOverrunBytesMin);
  // They are measured only now and then.
  return Taken() > budget_ + tolerated && TombstoneBytes() > tolerated / 2;
}

size_t MemoryPool::AssuredClientBytes() const {
  return std::max(budget_ / kAssuredClientShare, kAssuredClientBytesMin);
}

size_t MemoryPool::ClientLimit() const { return AssuredClientBytes() + Room() / kClientRoomShare; }

void MemoryPool::TrimHeapIfOverBudget() const {
  if (!pager_ || mallctl == nullptr) return;
  // Where records leave room, as in a proxy, the heap is what is resident, so trimming helps early.
  // There a crowd's buffers grow in one turn too, and each leaves its smaller self behind.
  const size_t margin = std::max(
      std::clamp(kTurnBytesMax, budget_ / kTrimMarginShareMin, budget_ / kTrimMarginShareMax),
      std::min(2 * kTurnBytesMax, (budget_ - std::min(budget_, Used())) / 2));
  if (ResidentBytes() + margin <= budget_ + budget_ / kResidentExcessShare) return;
  mallctl(kPurgeAllArenas, nullptr, nullptr, nullptr, 0);
}

bool MemoryPool::Warm(Region& region, size_t bytes, size_t bytes_to_come) const {
  return !pager_ || pager_->Warm(region, bytes, bytes_to_come);
}

size_t MemoryPool::AddressesPerRegion(size_t budget) {
  return budget + budget / 2 + kSpareAddresses;
}

Region& MemoryPool::AddRegion(KeptPages kept) {
  if (kept.pages == nullptr) {
    const auto make = backing_ == Backing::kShared ? Pages::Shared : Pages::Private;
    kept.pages = make(AddressesPerRegion(budget_));
    CHECK(kept.pages != nullptr);
  }
  used_.fetch_add(ChargeFor(kept.top), std::memory_order_relaxed);
  return regions_.Add(kept, pager_ && budget_ >= kHugePagesBudgetMin);
}

size_t MemoryPool::SetTop(Region& region, size_t top) {
  used_.fetch_add(ChargeFor(top) - ChargeFor(region.Top()), std::memory_order_relaxed);
  const size_t unusable_until = region.SetTop(top);
  if (pager_) pager_->OnTopMoved(region);
  return unusable_until;
}

}  // namespace gimbal
