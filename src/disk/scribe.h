#pragma once

#include <deque>
#include <span>

#include "disk/block_queue.h"
#include "disk/folder.h"

namespace gimbal {

// The slow half of a shard's disk, for a thread of its own: it checksums the queued blocks, writes
// and syncs them, and removes the files that are no longer needed.
class Scribe {
 public:
  // Space comes back a file at a time, and loading holds two in memory.
  static constexpr size_t kFileBytes = 16 * 1024 * 1024;

  Scribe(Folder& folder, BlockQueue& queue, size_t file_bytes = kFileBytes)
      : folder_(folder), queue_(queue), file_bytes_(file_bytes) {}

  void WriteQueued();

 private:
  absl::Status Write(std::span<const LogBlock> blocks);
  // Into the open file.
  bool Fits(const LogBlock& block) const;
  absl::Status Append(std::span<const LogBlock> blocks);
  absl::Status CheckRoomToCatchUp(size_t needed);
  absl::Status BeginFile(const BlockHead& head);
  // Finds the stream's files, and sets aside those that the server wrote for another cluster.
  absl::Status TakeOverFolder(const BlockHead& head);
  absl::Status RemoveBefore(StreamPosition position);

  Folder& folder_;
  BlockQueue& queue_;
  const size_t file_bytes_;
  BlockQueue::Progress progress_;
  // Oldest first.
  std::deque<LogFileName> files_;
  // Whether the last of them may be appended to.
  bool open_ = false;
};

}  // namespace gimbal
