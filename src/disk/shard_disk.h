#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "disk/bases.h"
#include "disk/fresh_start.h"
#include "disk/horizons.h"
#include "disk/inheritance.h"
#include "disk/kept_shard.h"
#include "disk/loader.h"
#include "disk/missing_files.h"
#include "disk/saver.h"
#include "disk/sync_answers.h"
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
    // Null if no other shard loads at the same time.
    std::shared_ptr<JointLoad> joint_load{};
  };

  // It takes the `kept` copies instead of loading the folder, if that is as they left it.
  ShardDisk(Context& context, Tablets& tablets, const std::string& server, const Setup& setup,
            std::optional<Loaded> kept = std::nullopt);

  Inheritance& inheritance() { return inheritance_; }
  // See there. Meanwhile the folder is left as it is.
  bool AwaitsMap() const { return inheritance_.AwaitsMap() || !load_status_.ok(); }
  void OnMapChanged(const ServerInfo& self);
  // An error if the server must not start: RESOURCE_EXHAUSTED if the folder holds more than it has
  // memory for. Then nothing has been loaded, and the shard awaits a map for ever.
  const absl::Status& load_status() const { return load_status_; }

  void On(NodeId from, const SyncQuery& query);
  void On(NodeId from, const SyncReply& reply);

  void Advance(Instant now);
  Instant NextDeadline() const;
  bool HasWork() const { return IsWriting() && (saver_.HasWork() || horizons_.HasWork()); }
  bool HasUrgentWork() const { return IsWriting() && saver_.HasUrgentWork(); }
  bool IsSavingPulledCopies() const { return saver_.IsSavingPulledCopies(); }
  void Work();

  // The shard has been sealed for good: saves what is missing, and marks the stream as exact.
  void Close();
  bool IsClosed() const { return closed_at_ && stream_.done() >= *closed_at_; }
  // Empty unless the copies in memory can stand for a load of the stream.
  std::optional<ClosedStream> AsClosed() const;
  // It is neither failing nor far behind, so Close() can be expected to save everything.
  bool IsWorking() const { return stream_.Trouble(context_.clock.Now()).empty(); }
  // The disk has hung, or failed again and again, since Close().
  bool HasGivenUp() const;

  DiskStatus Status();
  OnDisk StateOf(SlotRange slots);

 private:
  ShardDisk(Context& context, Tablets& tablets, const Setup& setup, Loaded loaded);

  // Without a map it writes only to make up for a failed attempt at closing the stream.
  bool IsWriting() const { return (!AwaitsMap() || closing_) && !closed_at_; }
  std::string Trouble() const;
  void PollStream(Instant now);
  void Beat(Instant now);
  bool SweepsBeforeClosing() const;
  void WriteClosed();

  Context& context_;
  Tablets& tablets_;
  const std::string path_;
  std::vector<std::string> complaints_;
  MissingFiles missing_files_;
  Inheritance inheritance_;
  StreamWriter stream_;
  Bases bases_;
  Saver saver_;
  SyncAnswers sync_answers_;
  Horizons horizons_;
  FreshStart fresh_start_{context_, tablets_};
  const absl::Status load_status_;
  const std::optional<StreamPosition> format1_ends_at_;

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
