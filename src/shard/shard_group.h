#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "shard/executor.h"
#include "shard/forwarded_request.h"
#include "shard/shard_lock.h"
#include "tablet/slots/prefetcher.h"

namespace gimbal {

// Requests and replies that other threads have sent to one shard. It holds no more requests than
// their connections are allowed, and SessionPool bounds the bytes of the replies.
class alignas(64) Inbox {
 public:
  using Batch = std::vector<std::unique_ptr<ForwardedRequest>>;

  // For any thread. Takes the whole batch, or returns false if the shard is not running.
  bool Post(Batch& batch);
  // Tells the shard that a connection has closed with requests unanswered.
  void PostClosing();
  size_t reply_bytes() const { return reply_bytes_.load(std::memory_order_relaxed); }

  // The rest is for the shard's own thread. `wake` must end its sleep, from any thread.
  void Open(std::function<void()> wake);
  void Close() { Open(nullptr); }
  bool HasMail() const { return has_mail_.load(std::memory_order_relaxed); }
  // Returns false if there is mail. Otherwise the next mail before EndSleep() wakes the thread.
  bool BeginSleep();
  void EndSleep() { sleeping_.store(false, std::memory_order_relaxed); }
  // `batch` must be empty. Returns whether PostClosing() was called since the last time.
  bool Take(Batch& batch);

 private:
  void Ring();

  std::mutex mutex_;
  std::function<void()> wake_;
  Batch mail_;
  bool has_closing_ = false;
  std::atomic<size_t> reply_bytes_ = 0;
  std::atomic<bool> has_mail_ = false;
  std::atomic<bool> sleeping_ = false;
};

// What the shards of one server share, so that a connection to any of them can reach them all.
class ShardGroup {
 public:
  explicit ShardGroup(size_t shards) : members_(shards) {}

  size_t size() const { return members_.size(); }
  Inbox& inbox(uint16_t shard) { return members_[shard].inbox; }
  ShardLock& lock(uint16_t shard) { return members_[shard].lock; }

  // For the shard's own thread. It must be set to null again before the executor is destroyed.
  void SetExecutor(uint16_t shard, Executor* executor);

  enum class Visit : uint8_t { kAnswered, kMustWait, kCostly, kBusy };
  // Runs a read at any shard, on the thread of the shard `from`, if that can be done at once. It
  // then appends the reply to `out`. `work` gets an estimate of the time that it took.
  struct Read {
    uint16_t from;
    const Call& call;
    Args args;
    WorkBudget budget;
    // Whether to try for a few microseconds if the shard is busy.
    bool spins;
  };
  Visit TryRead(uint16_t shard, const Read& read, std::string& out, Duration& work);
  // Fetches the keys' records from the other shards that are not busy.
  void Prefetch(uint16_t from, const Prefetcher& keys);

 private:
  struct Member {
    ShardLock lock;
    // Under the lock.
    Executor* executor = nullptr;
    Inbox inbox;
  };

  std::deque<Member> members_;
};

}  // namespace gimbal
