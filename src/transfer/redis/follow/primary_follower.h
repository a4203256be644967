#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "transfer/cluster/record_sink.h"
#include "transfer/redis/follow/changed_keys.h"
#include "transfer/redis/follow/comparison.h"

namespace gimbal::transfer {

// Keeps the cluster's share of one Redis primary's slots the same as they are there, on a thread of
// its own. It learns from the replication stream which keys change, and reads those again. So a key
// may be wrong only if the stream names it later than where this has caught up to.
//
// It ends at its first failure. A new one needs nothing from the old.
class PrimaryFollower {
 public:
  enum class Stage : uint8_t { kCopying, kComparing, kFollowing, kFinished };

  struct Progress {
    Stage stage = Stage::kCopying;
    absl::Status failure;
    // From kComparing on, the cluster has every write that the source took before then.
    Instant caught_up_to;
    uint64_t copied = 0;
    // Keys that a comparison found wrong for no reason that the source gave.
    uint64_t repaired = 0;
    // The source's keys, and those of them that Gimbal cannot hold.
    Tally tally;
    // The source has said that it knows no HPTTL.
    bool lacks_field_expiry = false;
  };

  PrimaryFollower(Options options, Endpoint server, SourceNode node, client::Login login);

  const SourceNode& node() const { return node_; }
  Progress progress() const;
  // The source must take no more writes.
  void Finish() { should_finish_ = true; }

 private:
  bool Owns(Slot slot) const { return node_.id.empty() || node_.slots[slot]; }

  absl::Status Run();
  absl::Status CopyAndFollow();
  absl::Status CompareAtLast();

  // Gives `use` the source's keys in batches.
  absl::Status ScanAll(absl::FunctionRef<absl::Status(std::vector<std::string>)> use);
  absl::Status CompareAll();
  // Copies those keys, and all that have changed until now.
  absl::Status CatchUp(const Differences& differences = std::vector<Difference>());
  absl::Status Copy(std::vector<std::string> keys);
  absl::Status Enter(Stage stage);

  Options options_;
  const Endpoint server_;
  const SourceNode node_;
  const client::Login login_;

  // Only its thread uses these. The pointers are to what Run() holds.
  std::stop_token stop_;
  RecordSink* sink_ = nullptr;
  SourceReader* reader_ = nullptr;
  ChangedKeys* changes_ = nullptr;
  // With the reason for each.
  std::map<std::string, std::string> left_out_;

  std::atomic<bool> should_finish_ = false;
  mutable std::mutex mutex_;
  Progress progress_;

  std::jthread thread_;
};

}  // namespace gimbal::transfer
