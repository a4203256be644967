#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

#include "disk/log_format.h"

namespace gimbal {

struct LogBlock {
  BlockHead head;
  // Once this block is safe, nothing before this position is needed.
  StreamPosition needed_from = 0;
  // The encoded head, then the items.
  std::string payload;
  // After a failure, this block is not written until the disk has so much free space.
  size_t room_to_catch_up = 0;
  // If it has not, the stream's earlier files may be removed.
  bool may_start_afresh = false;
  bool checks_all_files = false;

  StreamPosition End() const { return head.position + payload.size(); }
};

// All that a shard and its scribe share. Thread-safe, and no lock is held during I/O. The shard
// bounds it, by how far `done` is behind.
class BlockQueue {
 public:
  struct Progress {
    // The blocks before this are synced, or given up.
    StreamPosition done = 0;
    // A block of this run could not be written, and the rest of the run is given up.
    uint64_t failed_run = 0;
    // Why, until a write succeeds again.
    std::string failure;
    // If it is for lack of room to catch up: the room that there would be without the stream's
    // files.
    size_t room_if_afresh = 0;
  };

  // Returns an empty buffer for the next block: if it can, one whose pages are there already.
  std::string Push(LogBlock block);
  Progress progress() const;
  // Somebody is waiting for what has been pushed.
  void Hurry();

  // Waits until enough is queued to be worth a sync, or for Hurry(), but no longer than `patience`.
  void Await(Duration patience);
  std::vector<LogBlock> Take();
  void Finish(std::vector<LogBlock> blocks, Progress progress);

 private:
  mutable std::mutex mutex_;
  std::condition_variable enough_queued_;
  std::vector<LogBlock> blocks_;
  std::vector<std::string> spare_buffers_;
  Progress progress_;
  bool is_hurried_ = false;
};

}  // namespace gimbal
