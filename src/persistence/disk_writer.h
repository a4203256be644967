#pragma once

#include <deque>
#include <span>

#include "base/folder.h"
#include "persistence/block_queue.h"

namespace gimbal {

// Does the slow part of saving, on a thread of its own. It checksums the queued blocks, writes and
// syncs them, and removes the files that are no longer needed.
class DiskWriter {
 public:
  // The size of a file. Disk space is freed a file at a time, and loading holds two in memory.
  static constexpr size_t kFileBytes = 16 * 1024 * 1024;

  DiskWriter(Folder& folder, BlockQueue& queue, size_t file_bytes = kFileBytes)
      : folder_(folder), queue_(queue), file_bytes_(file_bytes) {}

  void WriteQueued();

 private:
  absl::Status Write(std::span<const LogBlock> blocks);
  // Whether the block fits into the open file.
  bool Fits(const LogBlock& block) const;
  absl::Status Append(std::span<const LogBlock> blocks);
  absl::Status BeginFile(const BlockHead& head);
  // Finds the stream's files, and sets all others aside.
  absl::Status TakeOverFolder(const BlockHead& head);
  absl::Status RemoveBefore(StreamPosition position);

  Folder& folder_;
  BlockQueue& queue_;
  const size_t file_bytes_;
  BlockQueue::Progress progress_;
  // The stream's files, oldest first.
  std::deque<LogFileName> files_;
  // Whether the last of those files may be appended to.
  bool open_ = false;
};

}  // namespace gimbal
