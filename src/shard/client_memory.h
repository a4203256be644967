#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <list>

#include "base/time.h"
#include "store/memory/memory_pool.h"

namespace gimbal {

// The memory that one shard's connections hold, counted by capacity against the server's
// MemoryPool::ClientLimit(). See journal/one-memory-budget.md.
//
// - Every connection has an Account, and the shard's total is the sum of them.
// - A shard may exceed its equal share of the limit only while the server as a whole is within it.
// - While IsExceeded(), no request may start. Reclaim() ends that state, so it lasts for one turn,
//   and the limit is passed by at most one request and its reply.
// - Those who hold the memory pay for it. A connection is never closed for being the one that
//   happened to be active.
class ClientMemory {
 public:
  class Account;

  // The interface of a connection to the budget. Neither call may destroy an account.
  class Holder {
   public:
    virtual ~Holder() = default;
    // The connection gives back the capacity that it keeps only for reuse, and updates its account.
    virtual void ReleaseSpareMemory() = 0;
    // The connection must close before any more requests run.
    virtual void Evict() = 0;
  };

  class Account {
   public:
    Account(ClientMemory& memory, Holder& holder);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // Whether the connection, which costs `fixed_bytes` when it is idle, may stay. Idle connections
    // get only half of the shard's share, so that they always leave room for requests.
    [[nodiscard]] bool Admit(size_t fixed_bytes);
    bool admitted() const { return fixed_bytes_ > 0; }

    // Sets what the connection holds beyond its fixed bytes. Until it is admitted, that is
    // everything.
    void SetBuffered(size_t bytes) {
      memory_.buffered_bytes_ += bytes - buffered_bytes_;
      // A buffer that grew has freed about as much on the way.
      memory_.freed_bytes_ += std::max(buffered_bytes_, bytes) - std::min(buffered_bytes_, bytes);
      buffered_bytes_ = bytes;
    }
    size_t buffered_bytes() const { return buffered_bytes_; }

    // Call this at the end of a turn in which the connection did anything. It is busy while it has
    // an unfinished request, reply or transaction. `bytes_moved` counts all that it has ever sent
    // and received.
    void NoteTurn(bool busy, uint64_t bytes_moved, Instant now) {
      first_turn_at_ = std::min(first_turn_at_, now);
      const bool progressed = bytes_moved - bytes_moved_ >= kProgressBytesMin;
      if (progressed) bytes_moved_ = bytes_moved;
      stalled_since_ = !busy ? Instant::max() : progressed ? now : std::min(stalled_since_, now);
    }

   private:
    friend class ClientMemory;

    // A client that moves fewer bytes than this does not count as making progress.
    static constexpr uint64_t kProgressBytesMin = 16 * 1024;

    ClientMemory& memory_;
    Holder& holder_;
    std::list<Account*>::iterator place_;
    size_t fixed_bytes_ = 0;
    size_t buffered_bytes_ = 0;
    // The bytes that the connection had moved when it last made progress.
    uint64_t bytes_moved_ = 0;
    Instant first_turn_at_ = Instant::max();
    // Instant::max() unless the connection is busy.
    Instant stalled_since_ = Instant::max();
  };

  struct Usage {
    size_t fixed_bytes = 0;
    size_t buffered_bytes = 0;
    uint64_t evicted = 0;
    uint64_t refused = 0;
  };

  // Makes the account for one of the server's `shards` shards.
  ClientMemory(MemoryPool& pool, size_t shards);
  ClientMemory(const ClientMemory&) = delete;
  ClientMemory& operator=(const ClientMemory&) = delete;
  ~ClientMemory() { pool_.AddClientBytes(-published_bytes_); }

  bool IsExceeded() const { return Total() > assured_bytes_ && Total() > Limit(); }

  // Call this at the end of each turn, after replies have been sent. If the limit is exceeded, it
  // releases spare capacity and then evicts connections. Returns how many it evicted.
  size_t Reclaim(Instant now);

  // The most that one reply may take, and likewise the requests that wait. It shrinks as the store
  // fills, but the reply to any command on one key always fits.
  size_t BurstBytesMax() const;

  Usage usage() const { return {fixed_bytes_, buffered_bytes_, evicted_, refused_}; }

 private:
  size_t Total() const { return fixed_bytes_ + buffered_bytes_; }
  size_t Share() const { return pool_.ClientLimit() / shards_; }
  size_t Limit() const;
  void Publish();
  void EvictNewest(size_t fixed_bytes_max);
  void EvictHoarders(size_t total_max, Instant now);
  void Evict(Account& account);

  MemoryPool& pool_;
  const size_t shards_;
  // The shard's share when the store is full. Below this, the pool need not be asked.
  const size_t assured_bytes_;
  // The accounts, oldest first, without those that have been evicted.
  std::list<Account*> accounts_;
  size_t fixed_bytes_ = 0;
  size_t buffered_bytes_ = 0;
  // The total that was last reported to the pool.
  size_t published_bytes_ = 0;
  // The bytes that were freed since the heap's size was last checked.
  size_t freed_bytes_ = 0;
  uint64_t evicted_ = 0;
  uint64_t refused_ = 0;
};

}  // namespace gimbal
