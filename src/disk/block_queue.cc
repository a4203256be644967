#include "disk/block_queue.h"

#include <utility>

namespace gimbal {
namespace {

constexpr size_t kBlocksWorthASync = 16;
// A sweep has about this many on their way.
constexpr size_t kSpareBuffersMax = 64;

}  // namespace

std::string BlockQueue::Push(LogBlock block) {
  const std::lock_guard lock(mutex_);
  blocks_.push_back(std::move(block));
  if (blocks_.size() == kBlocksWorthASync) enough_queued_.notify_one();
  if (spare_buffers_.empty()) return {};
  std::string buffer = std::move(spare_buffers_.back());
  spare_buffers_.pop_back();
  return buffer;
}

BlockQueue::Progress BlockQueue::progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

void BlockQueue::Hurry() {
  const std::lock_guard lock(mutex_);
  is_hurried_ = !blocks_.empty();
  if (is_hurried_) enough_queued_.notify_one();
}

void BlockQueue::Await(Duration patience) {
  std::unique_lock lock(mutex_);
  enough_queued_.wait_for(lock, patience,
                          [&] { return is_hurried_ || blocks_.size() >= kBlocksWorthASync; });
}

std::vector<LogBlock> BlockQueue::Take() {
  // What a burst left over goes back a buffer at a time, and not under the lock.
  std::string surplus;
  const std::lock_guard lock(mutex_);
  if (spare_buffers_.size() > blocks_.size() + 1) {
    surplus = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  is_hurried_ = false;
  return std::exchange(blocks_, {});
}

void BlockQueue::Finish(std::vector<LogBlock> blocks, Progress progress) {
  const std::lock_guard lock(mutex_);
  progress_ = std::move(progress);
  for (LogBlock& block : blocks) {
    if (spare_buffers_.size() == kSpareBuffersMax) break;
    block.payload.clear();
    spare_buffers_.push_back(std::move(block.payload));
  }
}

}  // namespace gimbal
