#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "disk/saver.h"
#include "tablet/tablets.h"
#include "wire/sync_messages.h"

namespace gimbal {

// Answers each SyncQuery, at once or when the stream has been synced as far as it then went. One
// sync is hurried at a time, and it serves all the queries that came during the one before.
// A query changes no copy: the asker's word for a commit is not taken.
class SyncAnswers {
 public:
  SyncAnswers(Context& context, Tablets& tablets, const Saver& saver, StreamWriter& stream)
      : context_(context),
        slots_(tablets.slots()),
        replicas_(tablets.replicas()),
        fills_(tablets.fills()),
        saver_(saver),
        stream_(stream) {}

  void OnQuery(NodeId from, const SyncQuery& query);
  // For the coordinators, which get their answer as a report.
  void SyncAndReport();
  // Call it at the end of a turn, with the stream polled if NextPoll() has come.
  void Advance(Instant now);
  Instant NextPoll() const { return next_poll_; }
  void OnBlocksLost();

 private:
  using Replies = std::vector<std::pair<NodeId, SyncReply>>;

  enum class Progress : uint8_t { kNotInStream, kInStream, kSynced };

  struct EarlyPoint {
    Version version;
    SlotRange slots;
    NodeId from;

    auto operator<=>(const EarlyPoint&) const = default;
  };

  // These raise `synced.since` to what the answer needs.
  Progress ProgressOf(Slot slot, SyncedPoint& synced) const;
  Progress ProgressOfAll(SyncedPoint& synced) const;
  void AwaitCommit(NodeId from, const LogPoint& point);
  void AnswerEarlyPoints();

  Context& context_;
  const SlotTable& slots_;
  Replicas& replicas_;
  const Fills& fills_;
  const Saver& saver_;
  StreamWriter& stream_;
  // What backups have been asked about before they knew of its commit.
  std::map<TabletRef, std::set<EarlyPoint>> early_;
  // For the next sync, and for the one under way.
  Replies gathered_;
  size_t points_gathered_ = 0;
  Replies syncing_;
  StreamPosition syncing_through_ = 0;
  Instant syncing_since_;
  Instant next_poll_ = Instant::max();
};

}  // namespace gimbal
