#include "shard/client_memory.h"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "command/request_parser.h"

namespace gimbal {
namespace {

// A smaller change is not worth a write to memory that all the shards read.
constexpr size_t kPublishedBytesStep = 64 * kKiB;

// Buffers that come and go leave pages in the allocator, which no account shows.
constexpr size_t kFreedBytesStep = 4 * kMiB;

// A burst may be copied twice, as its buffer grows and as it is encrypted.
constexpr size_t kBurstRoomShare = 8;

constexpr size_t kStrangersShare = 16;

// A connection that gets on makes progress in each turn, and a turn with a costly request is long.
// Beyond a second a longer stall is no worse, so that among those who only keep their memory the
// largest go first.
constexpr Duration kStallMin = 50ms;
constexpr Duration kStallMax = 1s;

// The newest busy connection counts this many times as much as the oldest.
constexpr double kNewestFactor = 16;

}  // namespace

ClientMemory::Account::Account(ClientMemory& memory, Holder& holder)
    : memory_(memory),
      holder_(holder),
      place_(memory.accounts_.insert(memory.accounts_.end(), this)) {}

bool ClientMemory::Account::Admit(size_t fixed_bytes) {
  if (memory_.fixed_bytes_ + fixed_bytes > memory_.Share() / 2) {
    ++memory_.refused_;
    return false;
  }
  fixed_bytes_ = fixed_bytes;
  memory_.fixed_bytes_ += fixed_bytes;
  return true;
}

ClientMemory::Account::~Account() {
  SetBuffered(0);
  memory_.fixed_bytes_ -= fixed_bytes_;
  if (place_ != memory_.accounts_.end()) memory_.accounts_.erase(place_);
}

// A crowd of costly requests keeps the thread from its sockets for longer than any client pauses.
Duration ClientMemory::Account::Stall(Instant now) const {
  const Duration stall = std::min(now, kept_waiting_since_) - stalled_since_;
  return stall > kStallMin && holder_.AwaitsItsTurn() ? turn_at_ - stalled_since_ : stall;
}

ClientMemory::ClientMemory(MemoryPool& pool, size_t shards)
    : pool_(pool),
      shards_(std::max<size_t>(shards, 1)),
      assured_bytes_(pool.AssuredClientBytes() / shards_) {}

size_t ClientMemory::Limit() const {
  const size_t limit = pool_.ClientLimit();
  const size_t others = pool_.ClientBytes() - published_bytes_;
  return std::max(limit / shards_, limit - std::min(limit, others));
}

size_t ClientMemory::BurstBytesMax() const {
  return std::max(kRequestBytesMax, pool_.Room() / kBurstRoomShare / shards_);
}

void ClientMemory::Publish() {
  const size_t total = Total() - Total() % kPublishedBytesStep;
  if (total == published_bytes_) return;
  pool_.AddClientBytes(total - std::exchange(published_bytes_, total));
}

size_t ClientMemory::Reclaim(Instant now) {
  Publish();
  if (freed_bytes_ >= kFreedBytesStep) {
    freed_bytes_ = 0;
    pool_.TrimHeapIfOverBudget();
  }
  if (!IsExceeded()) return 0;
  const uint64_t evicted_before = evicted_;
  const size_t limit = Limit();
  for (Account* account : accounts_) account->holder_.ReleaseSpareMemory();
  // The limit shrinks as the store fills, so connections that were admitted can become too many.
  EvictNewest(limit / 4 * 3);
  // It goes some way below the limit, so that this pass over all connections is rare.
  EvictHoarders(limit / 8 * 7, now);
  Publish();
  return evicted_ - evicted_before;
}

void ClientMemory::EvictNewest(size_t fixed_bytes_max) {
  for (auto end = accounts_.end(); fixed_bytes_ > fixed_bytes_max;) {
    Account& newest = **std::prev(end);
    if (newest.admitted()) {
      Evict(newest);
    } else {
      --end;
    }
  }
}

// Size alone would pick an ordinary large request over a crowd of smaller hoarders, so a connection
// is ranked by its bytes times the square of how long it has made no progress. Those that hold far
// less than the others come last, however slow they are. When a crowd arrives, the shard keeps all
// its connections waiting alike, so those that were there before it count for less.
void ClientMemory::EvictHoarders(size_t total_max, Instant now) {
  const auto is_busy = [](const Account* one) { return one->stalled_since_ != Instant::max(); };
  const auto busy = static_cast<size_t>(std::ranges::count_if(accounts_, is_busy));
  const size_t usual_bytes = buffered_bytes_ / std::max<size_t>(busy, 1);
  using Ranked = std::vector<std::pair<std::pair<bool, double>, Account*>>;
  Ranked ranked;
  size_t older_busy = 0;
  for (Account* one : accounts_) {
    const Duration stall = is_busy(one) ? one->Stall(now) : Duration{};
    const double weight = Seconds(std::clamp(stall, kStallMin, kStallMax));
    const double newness = static_cast<double>(older_busy) / static_cast<double>(busy + 1);
    const double rank = static_cast<double>(one->buffered_bytes_) * weight * weight *
                        (1 + (kNewestFactor - 1) * newness);
    ranked.push_back({{2 * one->buffered_bytes_ >= usual_bytes, rank}, one});
    older_busy += is_busy(one) ? 1 : 0;
  }
  const auto rank_of = [](const auto& entry) { return entry.first; };
  const auto evict_one_of = [&](Ranked& heap) {
    std::ranges::pop_heap(heap, {}, rank_of);
    Evict(*heap.back().second);
    heap.pop_back();
  };

  // Those who have not logged in go first. They keep a small share, so that hoarders among the
  // users cannot shut out the clients and peers that are only just connecting.
  const auto is_stranger = [](const auto& entry) { return !entry.second->admitted(); };
  Ranked strangers;
  std::ranges::copy_if(ranked, std::back_inserter(strangers), is_stranger);
  std::erase_if(ranked, is_stranger);
  size_t strangers_bytes = 0;
  for (const auto& [rank, stranger] : strangers) strangers_bytes += stranger->buffered_bytes_;
  std::ranges::make_heap(strangers, {}, rank_of);
  while (Total() > total_max && strangers_bytes > total_max / kStrangersShare) {
    strangers_bytes -= strangers.front().second->buffered_bytes_;
    evict_one_of(strangers);
  }

  ranked.insert(ranked.end(), strangers.begin(), strangers.end());
  std::ranges::make_heap(ranked, {}, rank_of);
  while (Total() > total_max && !ranked.empty()) evict_one_of(ranked);
}

void ClientMemory::Evict(Account& account) {
  ++evicted_;
  account.holder_.Evict();
  account.SetBuffered(0);
  fixed_bytes_ -= std::exchange(account.fixed_bytes_, 0);
  accounts_.erase(std::exchange(account.place_, accounts_.end()));
}

}  // namespace gimbal
