#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "base/prefetch.h"
#include "persistence/block_queue.h"
#include "persistence/log_format.h"
#include "protocol/codec.h"
#include "replication/context.h"

namespace gimbal {

struct DiskLimits {
  size_t block_bytes = 256 * 1024;
  // With this much not yet on disk, items are left out rather than queued.
  size_t backlog_bytes = 64 * 1024 * 1024;
  // The stream may be this long however little it holds, so that small stores are seldom swept.
  size_t slack_bytes = 32 * 1024 * 1024;
};

// The shard's end of its stream: it gathers items into blocks for the disk writer, and never waits.
// If the disk fails or falls too far behind, the run ends, and a new one begins when the disk is
// idle.
//
// Invariants:
// - done() <= position(), and the blocks that are handed over and not done lie between the two.
// - Between runs no block is being gathered.
class StreamWriter {
 public:
  // `end` is where the stream stands; its run is 0 if something is missing there.
  StreamWriter(const Context& context, BlockQueue& queue, const DiskLimits& limits, BlockHead end);

  // The present run, or 0 between runs.
  uint64_t run() const { return run_; }
  StreamPosition position() const { return next_.position + payload_.size(); }
  // Everything before this is synced or given up, as of the last Poll().
  StreamPosition done() const { return done_; }
  size_t Backlog() const { return position() - done_; }

  // Adds an item. Call it only during a run. The run may end as a result.
  void Add(const Item& item) {
    if (payload_.empty()) BeginBlock();
    Encode(item, payload_);
    if (payload_.size() >= limits_.block_bytes) Flush();
    // The block's buffer is not in the cache, and a store that misses soon holds up what follows
    // it.
    PrefetchLines(payload_.data() + payload_.size(), 2 * kLinesPerRecord);
  }
  // Lets the disk writer remove what is before `position`, once all that was added so far is
  // synced.
  void SetNeededFrom(StreamPosition position) { needed_from_ = position; }
  void Flush();

  // Learns how the disk writer is doing. Returns true if blocks that were handed over have been
  // lost.
  bool Poll(Instant now);
  // Only a write can show that a failing disk works again, so this makes an empty one if need be.
  void RetryIfFailing();
  // Describes why the disk is failing or slow. It is empty if the disk is neither.
  std::string Trouble(Instant now) const;

  // Starts a new stream, because the files so far belong to another cluster.
  void BeginNewStream();
  // Makes new blocks name the same cluster, map and time as the last one that was loaded.
  void KeepLoadedStamp() { keeps_stamp_ = true; }

  void CheckInvariants() const;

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
  // The head of the block that is being gathered.
  BlockHead next_;
  bool keeps_stamp_ = false;
  std::string payload_;
  StreamPosition needed_from_ = 0;

  uint64_t ids_made_ = 0;
  uint64_t run_;
  Instant next_run_at_;
  StreamPosition done_;
  uint64_t failed_run_ = 0;
  std::string failure_;
  // The blocks that have been handed to the disk writer and are not done.
  std::deque<Handed> handed_;
};

}  // namespace gimbal
