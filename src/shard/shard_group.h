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

#include "command/command.h"
#include "shard/hot_keys.h"
#include "shard/redirect_guard.h"
#include "shard/request.h"
#include "shard/slot_directory.h"
#include "tablet/slots/slot_table.h"

namespace gimbal {

// Requests and replies that other threads have sent to one shard. It holds no more requests than
// their connections are allowed, and RequestRunner bounds the bytes of the replies.
class alignas(64) Inbox {
 public:
  using Batch = std::vector<std::unique_ptr<Request>>;
  using Task = std::function<void(Commands&)>;

  // For any thread. Takes the whole batch, or returns false if the shard is not running.
  bool Post(Batch& batch);
  // Tells the shard that a connection has closed with requests unanswered.
  void PostClosing();
  // As NodeView::PostTo(). A connection has at most one waiting at each shard.
  bool PostTask(Task task);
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
  bool HasTasks() const { return has_tasks_; }
  Task TakeTask();

 private:
  void Ring();

  std::mutex mutex_;
  std::function<void()> wake_;
  Batch mail_;
  std::deque<Task> tasks_;
  std::atomic<bool> has_tasks_ = false;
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
  HotKeys& hot_keys(uint16_t shard) { return members_[shard].hot_keys; }
  SlotDirectory& directory() { return directory_; }
  HazardsOfHosts& hazards() { return hazards_; }
  const std::shared_ptr<SharedNodeState>& node_state() const { return node_state_; }

  // Null until the shard has been made. Other threads may use only each slot's `shared`, and no
  // shard may be destroyed until all their threads have ended.
  SlotTable* slots(uint16_t shard) { return members_[shard].slots.load(std::memory_order_acquire); }
  void SetSlots(uint16_t shard, SlotTable* slots) { members_[shard].slots = slots; }

 private:
  struct Member {
    std::atomic<SlotTable*> slots = nullptr;
    Inbox inbox;
    HotKeys hot_keys;
  };

  std::vector<Member> members_;
  SlotDirectory directory_{members_.size()};
  HazardsOfHosts hazards_;
  const std::shared_ptr<SharedNodeState> node_state_ = std::make_shared<SharedNodeState>();
};

}  // namespace gimbal
