#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <semaphore>
#include <thread>

#include "transfer/cluster/record_sink.h"
#include "transfer/redis/follow/changed_keys.h"
#include "transfer/redis/follow/comparison.h"
#include "transfer/redis/rdb_file.h"
#include "transfer/redis/source_reader.h"

namespace gimbal::transfer {

// Keeps the cluster's share of one Redis primary's slots the same as they are there, on a thread of
// its own. It empties them, loads a snapshot, and then reads again each key that the replication
// stream names. So a key may be wrong only if the stream names it later than where this has caught
// up to. It goes on catching up between the steps of the cut-over.
//
// It ends at its first failure. A new one needs nothing from the old.
class PrimaryFollower {
 public:
  enum class Stage : uint8_t {
    kCopying,
    kFollowing,
    // It has a second snapshot, to compare the cluster with.
    kHasSnapshot,
    kCompared,
    // It has caught up since it was told that the source takes no more writes.
    kFinished,
  };

  // What the followers of one source share.
  struct Shared {
    // How far they may go. It only rises.
    std::atomic<Stage> goal = Stage::kFollowing;
    std::counting_semaphore<> snapshot_turns{kSnapshotsAtOnceMax};
    // Held while one loads or reads many slots, so that the cluster feels the pace of one tool.
    std::mutex bulk_turn;
  };

  struct Progress {
    Stage stage = Stage::kCopying;
    absl::Status failure;
    // From kFollowing on, the cluster has every write that the source took before then.
    Instant caught_up_to;
    // Keys that it has written, each as often as that was.
    uint64_t copied = 0;
    // What the latest snapshot, or a key that was read since, had that Gimbal cannot hold.
    Tally left_out;
    Comparison::Counts counts;
  };

  PrimaryFollower(Options options, Endpoint server, SourceNode node, client::Login login,
                  Shared& shared);

  const SourceNode& node() const { return node_; }
  Progress progress() const;
  // The destructor does so too, and waits.
  void Stop() { thread_.request_stop(); }

 private:
  struct EndTurn {
    void operator()(Shared* shared) const { shared->snapshot_turns.release(); }
  };
  using Turn = std::unique_ptr<Shared, EndTurn>;

  absl::Status Run();
  absl::Status CopyAll();
  absl::Status BeginReading();
  absl::Status Compare();
  absl::Status CompareWith(const Input& snapshot);
  Turn TryTurn();

  // It catches up at least once, and again after the condition holds.
  absl::Status FollowUntil(absl::FunctionRef<bool()> is_over);
  absl::Status FollowUntilGoal(Stage stage);
  // Runs the work on another thread meanwhile.
  absl::Status FollowDuring(absl::FunctionRef<absl::Status(std::stop_token)> work);
  absl::Status CatchUp();
  absl::Status Copy(std::vector<std::string> keys);
  absl::Status OnRead(const Record& record);
  void Update(absl::FunctionRef<void(Progress&)> change);

  Options options_;
  const Endpoint server_;
  const SourceNode node_;
  const client::Login login_;
  Shared& shared_;

  // Only its thread uses these.
  std::stop_token stop_;
  LiveSource origin_;
  std::optional<TargetClock> clock_;
  ChangedKeys changes_{login_};
  std::optional<SourceReader> reader_;
  std::optional<RecordSink> sink_;
  std::optional<Comparison> comparison_;
  // Of the keys that are being copied, those that have not been read whole.
  absl::flat_hash_map<std::string, Fingerprint> unread_;

  mutable std::mutex mutex_;
  Progress progress_;

  std::jthread thread_;
};

}  // namespace gimbal::transfer
