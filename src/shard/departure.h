#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/time.h"
#include "disk/shard_disk.h"
#include "tablet/slots/slot_table.h"
#include "wire/cluster_map.h"

namespace gimbal {

// Decides when a server that has been told to stop may exit. See docs/installing.md.
//
// A copy is needed for as long as a tablet names the server as a member or a donor, even if the map
// has the server down. No timeout ever gives up a needed copy. The server exits with one only if
// nothing can take it, as when the whole cluster or a third machine is stopped, or if a stand-in
// keeps its seat for a restart; and only once its disk has saved it. For a restart without a disk
// it is enough that it keeps its memory, and in maintenance a stand-in is.
class Departure {
 public:
  enum class Stage : uint8_t {
    // It goes on serving.
    kHandingOver,
    kLacksServers,
    kLacksHeir,
    kLacksCoordinator,
    kRedirecting,
    // It may stop serving.
    kHandedOver,
    kSavesForLackOfServers,
    kSavesForLackOfHeir,
    kSavesForLackOfCoordinator,
    // It has stopped serving, for good: its disk may already say that it took nothing more.
    kSaving,
    kCannotSave,
    kMayExit,
  };

  struct Clients {
    size_t connected = 0;
    // In all.
    uint64_t redirections = 0;
  };

  // `disk` is null on a server without one. `keeps_memory` may yet become false.
  Departure(ServerId self, const ClusterMap& map, const SlotTable& slots, const ShardDisk* disk,
            const bool& keeps_memory, Instant now)
      : self_(self),
        map_(map),
        slots_(slots),
        disk_(disk),
        keeps_memory_(keeps_memory),
        heard_at_(now),
        member_at_(now),
        needed_at_(now) {}

  // The active coordinator answers each report of a server that is leaving.
  void OnCoordinatorHeard(Instant now);
  // The shard has been sealed, and its disk is closing.
  void OnStopped() { stage_ = std::max(stage_, Stage::kSaving); }
  // The operator would rather lose what the disk cannot save than have the server stay.
  void OnForced() { forced_ = true; }
  void Advance(Instant now, Clients clients);

  // It can change back, if the server is given a tablet again before it has stopped.
  bool MayStop() const { return stage_ >= Stage::kHandedOver; }
  bool MayExit() const { return stage_ == Stage::kMayExit; }
  Stage stage() const { return stage_; }

 private:
  Stage FindServingStage(Instant now, bool has_clients);
  Stage FindStoppedStage() const;
  // Its next process will have its memory and its sockets.
  bool Resumes() const;
  bool IsAMember() const;
  bool IsNeeded() const;
  // The tablet can do without this server's copy until it is back.
  bool IsExcusedFrom(const Tablet& tablet) const;
  bool HoldsACopy() const;
  bool LacksServers() const;
  bool HasNoHeir() const;
  // Another server is still copying a tablet that this one has left.
  bool IsHandingOver() const;

  const ServerId self_;
  const ClusterMap& map_;
  const SlotTable& slots_;
  const ShardDisk* const disk_;
  const bool& keeps_memory_;
  Stage stage_ = Stage::kHandingOver;
  bool answered_ = false;
  bool forced_ = false;
  Instant heard_at_;
  Instant member_at_;
  Instant needed_at_;
  uint64_t redirections_ = 0;
  Instant redirected_at_;
  Instant next_review_;
};

// For the log.
std::string_view Describe(Departure::Stage stage);

// Whether one more server may be stopped or killed: every tablet's members are live, none is
// being repaired, and each is on three machines if the cluster knows of three. `self` must have
// its seats back too.
bool IsFullyReplicated(const ClusterMap& map, ServerId self);
// The cluster knows of three machines, and some tablet has two copies on one.
bool AnyTabletSharesAMachine(const ClusterMap& map);

}  // namespace gimbal
