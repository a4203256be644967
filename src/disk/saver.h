#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "disk/bases.h"
#include "disk/catch_up_room.h"
#include "disk/history.h"
#include "disk/stream_writer.h"
#include "tablet/log/replicas.h"
#include "tablet/slots/slot_table.h"
#include "wire/disk_status.h"

namespace gimbal {

// Keeps a shard's stream in step with its copies: it logs what happens to them, and sweeps them in
// background slices, oldest image first, so that the start of the stream can go.
class Saver final : public CopyWatcher {
 public:
  // The table's copies are the loaded ones, in `images`' order. `peak_bytes` is that of the load.
  Saver(Context& context, SlotTable& slots, StreamWriter& stream, Bases& bases,
        const DiskLimits& limits, const std::vector<Copy*>& images, size_t peak_bytes = 0);

  void OnStarted(Copy& copy) override;
  void OnApplied(const Copy& copy, const Entry& entry) override;
  void OnThinned(const Copy& copy, std::string_view keys) override;
  void OnAdvanced(const Copy& copy) override;
  void OnCompleted(const Copy& copy, bool by_pulling) override;
  void OnDropped(const Copy& copy) override;

  // Logs the entries that backups have had pending since the last call. Their owner may have
  // acknowledged them and died.
  void SaveStalledEntries(const Replicas& replicas);

  // Lets the sweep go on for that many bytes. It keeps up with what is logged in any case.
  void Allow(size_t bytes);
  // Whether a sweep is due, allowed or not.
  bool WantsToSweep() const;
  bool HasWork() const;
  // The stream is longer than it should ever be, so the work cannot wait for an idle turn.
  bool HasUrgentWork() const;
  bool IsSavingPulledCopies() const { return !completed_.empty() && completed_.front().by_pulling; }
  void Work();

  // Lets the server's other shards know what a load of this stream needs. Call it now and then.
  void PublishHistory() { history_.Publish(); }
  size_t PeakBytes() const { return history_.PeakBytes(); }
  // Data that has gone must be swept out of the stream, or the server might not start on it.
  bool HasTooMuchHistory() const { return !images_.empty() && history_.IsTooLarge(); }
  // The stream is far longer than its data calls for, and some of it is from before `position`.
  bool IsOverdueBefore(StreamPosition position) const {
    return needed_from_ < position && !images_.empty() && IsOverdue();
  }
  // The stream is longer than a shard with that share of the memory should ever need.
  bool IsLongerThanAllowed(size_t memory_bytes) const;

  // The room in which this shard alone can sweep every copy.
  size_t RoomForItsOwnRound() const { return HeldBytes() + HeldBytes() / 4; }

  // Blocks were lost, and with them perhaps the ends of sweeps that were counted on.
  void OnBlocksLost();
  void OnBlocksSynced();

  // Some copy is missing writes on disk, and has to be swept again.
  bool IsCatchingUp() const;
  // The same, until those sweeps have been synced.
  bool IsBehindOnDisk() const { return IsCatchingUp() || stream_.done() < caught_up_at_; }
  // The stream has every copy as it is in memory.
  bool IsExact() const { return stream_.run() != 0 && !IsCatchingUp() && completed_.empty(); }
  // The stream has all that the copy has from its log.
  bool HasImageInThisRun(const Copy& copy) const {
    return stream_.run() != 0 && copy.saved.run == stream_.run();
  }
  // Whether complete copies of them all are synced, with the epoch that they are installed in.
  bool HasSaved(SlotRange slots) const { return HasBefore(stream_.done(), slots); }
  // Whether the stream has those before that position.
  bool HasBefore(StreamPosition position, SlotRange slots) const;
  // For how long a copy has been complete in memory only.
  Duration LongestWaitForASweep() const;
  size_t StreamBytes() const { return stream_.position() - needed_from_; }

 private:
  struct Image {
    CopyName copy;
    StreamPosition at;
    // A stream that has fallen behind stands still, so the position alone does not tell an image
    // that was never written from the one that makes up for it.
    uint64_t run;
    // Of the pending entries that were logged with it.
    size_t tail_bytes = 0;
  };
  // Where a backup's log ended at the last two calls of SaveStalledEntries().
  struct LogEnds {
    Version earlier{};
    Version latest{};
  };
  struct Completed {
    CopyName copy;
    Instant at;
    bool by_pulling;
  };
  struct Sweep {
    Image image;
    Version since;
    // Once it has saved as much as the slot had at its start, it is chasing later writes.
    int64_t bytes_left;
    LogCursor cursor{};
    // The stream has the later ones as entries, after the start of the image.
    VersionRange wanted{};
    // Known once that slice has found no room in the backlog.
    size_t next_slice_bytes = 0;
  };

  bool HasRoomForASlice() const;
  Copy* Find(const CopyName& name) const { return FindCopy(slots_, name); }
  // Whether the stream has followed the copy since its image began.
  bool Follows(const Copy& copy) const;
  // Logs the item together with the copy's pending entries, and returns the size of their records.
  size_t AddWithTail(const Item& item, const Copy& copy);
  void AddImage(const Copy& copy, bool swept);
  void BeginSweep(const Copy& copy);
  void EndSweep(Copy& copy, const Sweep& sweep);
  void FinishImage(Copy& copy, Image image);
  bool IsReplaced(const Image& image) const;
  void ForgetReplacedImages();
  size_t HeldBytes() const;
  // The free space in which every copy can be swept again while no file is removed.
  size_t RoomForARound() const;
  // The stream's length beyond the slack.
  size_t ExcessBytes() const;
  bool IsOverdue() const;
  // The sweep is behind the writes.
  bool IsOwed() const { return credit_ > 0 || (sweep_ && sweep_->bytes_left < 0); }

  Context& context_;
  SlotTable& slots_;
  StreamWriter& stream_;
  Bases& bases_;
  const DiskLimits limits_;

  // Oldest first; at least one for each copy, and the first is some copy's latest.
  std::deque<Image> images_;
  size_t tail_bytes_ = 0;
  std::map<TabletRef, LogEnds> log_ends_;
  // Copies that have become complete since their image. Pulled records are not logged.
  std::deque<Completed> completed_;
  // The copies that are on the disk only until their slot has its next complete image.
  std::multimap<Slot, uint64_t> abandoned_;
  std::optional<Sweep> sweep_;
  History history_;
  // By slot: where the stream first has the newest copy complete, and in its present epoch.
  std::vector<StreamPosition> complete_from_;
  StreamPosition needed_from_ = 0;
  // From a loss of blocks until every copy has been swept again.
  bool keeps_everything_ = false;
  CatchUpRoom catch_up_room_;
  // Where the latest sweep of a copy that was behind ended.
  StreamPosition caught_up_at_ = 0;

  // Each logged byte earns a byte of sweeping.
  int64_t credit_ = 0;
  int64_t allowance_ = 0;
  std::string scratch_;
};

}  // namespace gimbal
