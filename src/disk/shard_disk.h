#pragma once

#include <optional>
#include <string>
#include <vector>

#include "disk/loader.h"
#include "disk/saver.h"
#include "tablet/tablets.h"
#include "wire/disk_status.h"

namespace gimbal {

// A shard's disk, on the shard's thread: it loads the folder into sealed copies, keeps the stream
// going, closes it, and says how all that stands. Only the constructor touches the folder.
class ShardDisk {
 public:
  struct Setup {
    Folder& folder;
    BlockQueue& queue;
    DiskLimits limits;
  };

  ShardDisk(Context& context, Tablets& tablets, const std::string& server, const Setup& setup);

  // Until the map shows that the loaded copies belong to this cluster and are not from its future,
  // the shard must take no part in the protocol, and the folder is left as it is.
  bool AwaitsMap() const { return awaits_map_; }
  void OnMapChanged();
  // An error if the server must not start: RESOURCE_EXHAUSTED if the folder holds more than it has
  // memory for. Then nothing has been loaded, and the shard awaits a map for ever.
  const absl::Status& load_status() const { return load_status_; }
  // Empty unless the shard is an heir.
  const std::optional<std::vector<SlotRange>>& expected_slots() const { return expected_slots_; }

  // The shard may now forget the slots' ONCE records up to that version, and so may a load.
  void NoteOld(SlotRange slots, Version through);

  void Advance(Instant now);
  Instant NextDeadline() const { return next_beat_; }
  bool HasWork() const { return IsWriting() && saver_.HasWork(); }
  bool HasUrgentWork() const { return IsWriting() && saver_.HasUrgentWork(); }
  void Work();

  // The shard has been sealed for good: saves what is missing, and marks the stream as exact.
  // Its heir finds `expected` in expected_slots().
  void Close(const std::vector<SlotRange>& expected = {kAllSlots});
  bool IsClosed() const { return closed_at_ && stream_.done() >= *closed_at_; }
  // It is neither failing nor far behind, so Close() can be expected to save everything.
  bool IsWorking() const { return stream_.Trouble(context_.clock.Now()).empty(); }
  // The disk has hung, or failed again and again, since Close().
  bool HasGivenUp() const;

  DiskStatus Status();
  OnDisk StateOf(SlotRange slots) const;

 private:
  ShardDisk(Context& context, Tablets& tablets, const Setup& setup, Loaded loaded);

  // Without a map it writes only to make up for a failed attempt at closing the stream.
  bool IsWriting() const { return (!awaits_map_ || closing_) && !closed_at_; }
  std::string Trouble() const;
  void DisownLoadedCopies();
  bool SweepsBeforeClosing() const;
  void WriteOldThroughIfDue();
  void WriteClosed();

  Context& context_;
  Tablets& tablets_;
  const std::string path_;
  // What is known of the load; the rest is filled in when it is asked for.
  DiskStatus status_;
  StreamWriter stream_;
  Saver saver_;
  const absl::Status load_status_;
  bool awaits_map_;
  size_t copies_listed_ = 0;
  const std::optional<std::vector<SlotRange>> expected_slots_;
  item::Closed note_to_heir_;

  OldThrough old_through_;
  bool old_through_changed_ = false;
  const size_t bytes_between_notes_;
  // Of the latest note of it, or of the load.
  uint64_t noted_in_run_ = 0;
  StreamPosition noted_at_;
  size_t note_bytes_ = 0;

  Instant next_beat_;
  Instant flushed_at_;
  Instant next_look_for_stalls_;
  Instant progressed_at_;
  int failures_while_closing_ = 0;
  bool closing_ = false;
  StreamPosition closing_from_ = 0;
  std::optional<StreamPosition> closed_at_;
};

}  // namespace gimbal
