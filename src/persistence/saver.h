#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "persistence/stream_writer.h"
#include "protocol/disk_status.h"
#include "replication/slots/slot_table.h"

namespace gimbal {

// Keeps a shard's stream in step with its copies: it logs what happens to them, and sweeps them in
// background slices, oldest image first, so that the start of the stream can go.
//
// Invariants:
// - The stream is needed from the first image on, or from earlier after a loss of blocks.
// - The first image is the latest one of a copy that the shard still has.
class Saver final : public CopyWatcher {
 public:
  // `images` are the copies that were loaded into the table, in the order of their images.
  Saver(Context& context, SlotTable& slots, StreamWriter& stream, const DiskLimits& limits,
        const std::vector<Copy*>& images);

  void OnStarted(Copy& copy) override;
  void OnApplied(const Copy& copy, const Entry& entry) override;
  void OnAdvanced(const Copy& copy) override;
  void OnCompleted(const Copy& copy) override;
  void OnDropped(const Copy& copy) override;

  // Sets how many more bytes sweeping may write.
  void Allow(size_t bytes);
  // Whether a sweep is due, even if Allow() has given it no bytes.
  bool WantsToSweep() const;
  bool HasWork() const;
  void Work();

  // Call this when blocks were lost. They may have held the ends of sweeps that were counted on.
  void OnBlocksLost();

  // Some copy is missing writes on disk, and has to be swept again.
  bool IsCatchingUp() const;
  // The stream has every copy as it is in memory.
  bool IsExact() const { return stream_.run() != 0 && !IsCatchingUp() && completed_.empty(); }
  // Whether the disk has synced complete copies of all these slots.
  bool HasSaved(SlotRange slots) const;
  size_t StreamBytes() const { return stream_.position() - needed_from_; }

  void CheckInvariants() const;

 private:
  struct Image {
    CopyName copy;
    StreamPosition at;
    // The run in which the image began. The position stands still while the stream has fallen
    // behind, so it alone does not tell an image that was never written from the one that replaces
    // it.
    uint64_t run;
  };
  struct Sweep {
    Image image;
    Version since;
    LogCursor cursor{};
  };

  Copy* Find(const CopyName& name) const;
  // Whether the stream has followed the copy since its image began.
  bool Follows(const Copy& copy) const;
  void AddImage(const Copy& copy, bool swept);
  void BeginSweep(const Copy& copy);
  void FinishImage(Copy& copy, Image image);
  bool IsReplaced(const Image& image) const;
  void ForgetReplacedImages();

  Context& context_;
  SlotTable& slots_;
  StreamWriter& stream_;
  const DiskLimits limits_;

  // The images in the stream, oldest first. There is at least one for each copy.
  std::deque<Image> images_;
  // Copies that have become complete since their image. Pulled records are not logged.
  std::deque<CopyName> completed_;
  std::optional<Sweep> sweep_;
  // For each slot, the position from which the stream has a complete image of the newest copy.
  std::vector<StreamPosition> complete_from_;
  StreamPosition needed_from_ = 0;
  // No file may be removed. This lasts from a loss of blocks until every copy has been swept again.
  bool keeps_everything_ = false;

  // Each logged byte earns a byte of sweeping.
  int64_t credit_ = 0;
  int64_t sweep_budget_ = 0;
  std::string scratch_;
};

}  // namespace gimbal
