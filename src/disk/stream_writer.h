#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "disk/block_queue.h"
#include "disk/checked_frame.h"
#include "disk/commit_points.h"
#include "disk/log_format.h"
#include "tablet/context.h"
#include "wire/codec.h"

namespace gimbal {

// A healthy disk is a few tenths of a second behind. One without an alarm lacks no more than this.
inline constexpr Duration kDiskLagAlarm = 1500ms;

inline CopyName NameOf(const Copy& copy) { return {copy.slot, copy.id}; }
// Null if it has gone.
Copy* FindCopy(const SlotTable& slots, const CopyName& name);

struct DiskLimits {
  size_t block_bytes = 256 * 1024;
  // With this much not yet on disk, items are left out rather than queued.
  size_t backlog_bytes = 64 * 1024 * 1024;
  // The stream may be this long however little it holds, so that small stores are seldom swept.
  size_t slack_bytes = 32 * 1024 * 1024;
};

// The shard's end of its stream: it gathers items into blocks for the scribe, and never waits. If
// the disk fails or falls too far behind, the run ends, and a new one begins when the disk is idle.
class StreamWriter {
 public:
  // `end` is where the stream stands; its run is 0 if something is missing there.
  StreamWriter(const Context& context, const Replicas& replicas, BlockQueue& queue,
               const DiskLimits& limits, BlockHead end);

  // 0 between runs.
  uint64_t run() const { return run_; }
  StreamPosition position() const { return next_.position + payload_.size(); }
  // Of the last block that has ended, but with the position of the next.
  const BlockHead& end() const { return next_; }
  // Everything before this is synced or given up, as of the last Poll().
  StreamPosition done() const { return done_; }
  size_t Backlog() const { return position() - done_; }

  // Only during a run, which it may end.
  void Add(const Item& item) {
    if (payload_.empty()) BeginBlock();
    EncodeItem(item, payload_);
    if (payload_.size() >= limits_.block_bytes) Flush();
    // A block is not in the cache, and what follows a store that misses is soon held up by it.
    PrefetchLines(payload_.data() + payload_.size(), 2 * kLinesPerRecord);
  }
  // Like Add(), but a loss of power leaves both or neither.
  void AddTogether(const Item& first, const Item& second);
  // Like Add() for each, but none is left out however long the backlog gets.
  void AddAll(std::span<const Item> items);
  // Lets the scribe remove what is before that, once all that was added so far is safe.
  void SetNeededFrom(StreamPosition position) { needed_from_ = position; }
  // Overrides that, and SetMayStartAfresh().
  void KeepAllFiles(bool keeps) { keeps_files_ = keeps; }
  // From now on a block counts as synced only if none of the stream's files is gone.
  void CheckAllFiles() { checks_files_ = true; }
  // A disk that has failed is left alone until it has so much free space.
  void SetRoomToCatchUp(size_t bytes) { room_to_catch_up_ = bytes; }
  // Lets the scribe remove all the files so far, if that is the only way to such room.
  void SetMayStartAfresh(bool may) { may_start_afresh_ = may; }
  // See BlockQueue::Progress.
  size_t room_if_afresh() const { return room_if_afresh_; }
  // Ends the block, with the commit points that have moved.
  void Flush();
  // The same, and has the scribe sync it without waiting for more.
  void SyncNow();
  // It tells a recovery that the disk has had no copy, and has not been emptied.
  void SyncAFirstBlock();
  const CommitPoints& commit_points() const { return commit_points_; }

  // Learns how the scribe is doing. Returns true if blocks that were handed over have been lost.
  bool Poll(Instant now);
  // Only a write can show that a failing disk works again, so this makes an empty one if need be.
  void RetryIfFailing();
  bool IsFailing() const { return !failure_.empty(); }
  // Empty unless the disk is failing or slow.
  std::string Trouble(Instant now) const;

  // The files so far belong to another cluster.
  void BeginNewStream();
  // Blocks go on naming the cluster, map and time of the last one that was loaded.
  void KeepLoadedStamp() { keeps_stamp_ = true; }
  // Blocks go on naming that time. Otherwise a restart would make a stale copy look fresh.
  void KeepLoadedTime(bool keeps) { keeps_time_ = keeps; }

 private:
  struct Handed {
    StreamPosition end;
    Instant at;
  };

  void BeginBlock();
  uint64_t NewId();

  const Context& context_;
  BlockQueue& queue_;
  const DiskLimits limits_;
  CommitPoints commit_points_;
  // Of the block being gathered.
  BlockHead next_;
  bool keeps_stamp_ = false;
  bool keeps_time_ = false;
  bool keeps_files_ = false;
  bool checks_files_ = false;
  std::string payload_;
  StreamPosition needed_from_ = 0;
  size_t room_to_catch_up_ = 0;
  size_t room_if_afresh_ = 0;
  bool may_start_afresh_ = false;

  uint64_t ids_made_ = 0;
  uint64_t run_;
  Instant next_run_at_;
  StreamPosition done_;
  uint64_t failed_run_ = 0;
  std::string failure_;
  // The blocks of the backlog.
  std::deque<Handed> handed_;
};

}  // namespace gimbal
