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

  // A connection, as the budget sees it. No call may destroy an account.
  class Holder {
   public:
    virtual ~Holder() = default;
    // Gives back the capacity that it keeps only for reuse, and updates its account.
    virtual void ReleaseSpareMemory() = 0;
    // It must close before any more requests run.
    virtual void Evict() = 0;
    // Its socket has input or room that it wants, and the thread has yet to get round to it.
    virtual bool AwaitsItsTurn() { return false; }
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

    // All that it holds beyond the fixed bytes. Until it is admitted, that is everything.
    void SetBuffered(size_t bytes) {
      memory_.buffered_bytes_ += bytes - buffered_bytes_;
      // A buffer that grew has freed about as much on the way.
      memory_.freed_bytes_ += std::max(buffered_bytes_, bytes) - std::min(buffered_bytes_, bytes);
      buffered_bytes_ = bytes;
    }
    size_t buffered_bytes() const { return buffered_bytes_; }

    // At the end of a turn in which it did anything. It is busy while it has a request, a reply or
    // a transaction that is unfinished. `bytes_moved` are all that it has ever sent and received.
    void NoteTurn(bool busy, uint64_t bytes_moved, Instant now) {
      if (kept_waiting_since_ < now && stalled_since_ != Instant::max()) {
        stalled_since_ += now - kept_waiting_since_;
      }
      kept_waiting_since_ = Instant::max();
      turn_at_ = now;
      const bool progressed = bytes_moved - bytes_moved_ >= kProgressBytesMin;
      if (progressed) bytes_moved_ = bytes_moved;
      stalled_since_ = !busy ? Instant::max() : progressed ? now : std::min(stalled_since_, now);
    }
    // After NoteTurn(), if the next step is the server's. The time until the connection's next turn
    // then does not count as its stall.
    void NoteKeptWaiting(Instant now) { kept_waiting_since_ = now; }

   private:
    friend class ClientMemory;

    // A client that trickles less than this does not count as getting on.
    static constexpr uint64_t kProgressBytesMin = 16 * 1024;

    Duration Stall(Instant now) const;

    ClientMemory& memory_;
    Holder& holder_;
    std::list<Account*>::iterator place_;
    size_t fixed_bytes_ = 0;
    size_t buffered_bytes_ = 0;
    // As of its last progress.
    uint64_t bytes_moved_ = 0;
    // Instant::max() unless it is busy.
    Instant stalled_since_ = Instant::max();
    Instant kept_waiting_since_ = Instant::max();
    Instant turn_at_;
  };

  struct Usage {
    size_t fixed_bytes = 0;
    size_t buffered_bytes = 0;
    uint64_t evicted = 0;
    uint64_t refused = 0;
  };

  // For one of the server's `shards`.
  ClientMemory(MemoryPool& pool, size_t shards);
  ClientMemory(const ClientMemory&) = delete;
  ClientMemory& operator=(const ClientMemory&) = delete;
  ~ClientMemory() { pool_.AddClientBytes(-published_bytes_); }

  bool IsExceeded() const { return Total() > assured_bytes_ && Total() > Limit(); }

  // For the end of each turn, after replies have been sent. If the limit is exceeded, this releases
  // spare capacity and then evicts connections, and returns how many.
  size_t Reclaim(Instant now);

  // The most that one reply may take, and likewise the requests that wait. It shrinks as the store
  // fills, but the reply to any command on one key always fits.
  size_t BurstBytesMax() const;

  size_t Share() const { return pool_.ClientLimit() / shards_; }
  // Whether it is at most half way to refusing them.
  bool HasRoomForMoreConnections() const { return fixed_bytes_ < Share() / 4; }
  Usage usage() const { return {fixed_bytes_, buffered_bytes_, evicted_, refused_}; }

 private:
  size_t Total() const { return fixed_bytes_ + buffered_bytes_; }
  size_t Limit() const;
  void Publish();
  void EvictNewest(size_t fixed_bytes_max);
  void EvictHoarders(size_t total_max, Instant now);
  void Evict(Account& account);

  MemoryPool& pool_;
  const size_t shards_;
  // Its share when the store is full. Below this the pool need not be asked.
  const size_t assured_bytes_;
  // Oldest first, without those that have been evicted.
  std::list<Account*> accounts_;
  size_t fixed_bytes_ = 0;
  size_t buffered_bytes_ = 0;
  // The total as the pool last heard it.
  size_t published_bytes_ = 0;
  // Since the heap was last looked at.
  size_t freed_bytes_ = 0;
  uint64_t evicted_ = 0;
  uint64_t refused_ = 0;
};

}  // namespace gimbal
