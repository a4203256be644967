#pragma once

#include <atomic>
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

  // How often one of a server's scribes has found room for all of them to catch up.
  using RoomsFound = std::atomic<uint64_t>;

  Scribe(Folder& folder, BlockQueue& queue, RoomsFound& rooms_found, size_t file_bytes = kFileBytes)
      : folder_(folder),
        queue_(queue),
        rooms_found_(rooms_found),
        file_bytes_(file_bytes),
        names_at_start_(folder.List().value_or(std::vector<std::string>())) {}

  void WriteQueued();

 private:
  absl::Status Write(std::span<const LogBlock> blocks);
  // Into the open file.
  bool Fits(const LogBlock& block) const;
  absl::Status Append(std::span<const LogBlock> blocks);
  absl::Status CheckRoomToCatchUp(size_t needed);
  absl::Status FindRoomToCatchUp(const LogBlock& latest);
  absl::Status BeginFile(const BlockHead& head);
  // Finds the stream's files, and sets aside those that the server wrote for another cluster.
  absl::Status TakeOverFolder(const BlockHead& head);
  absl::Status RemoveBefore(StreamPosition position);
  // Somebody else may remove files. Looks for the newest, and for so many others in turn.
  absl::Status CheckFilesAreThere(size_t count);
  void Fail(const absl::Status& why);

  Folder& folder_;
  BlockQueue& queue_;
  RoomsFound& rooms_found_;
  // Its value at the last write that did not follow a failure, or the last look for room.
  uint64_t rooms_seen_ = 0;
  const size_t file_bytes_;
  // The loaded copies count on these, so they are expected at the first write, however late that
  // is.
  std::vector<std::string> names_at_start_;
  BlockQueue::Progress progress_;
  // Oldest first.
  std::deque<LogFileName> files_;
  // Whether the last of them may be appended to.
  bool open_ = false;
  uint64_t last_run_ = 0;
  size_t files_checked_ = 0;
};

}  // namespace gimbal
