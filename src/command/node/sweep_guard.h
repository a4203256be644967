#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/time.h"
#include "wire/cluster_map.h"
#include "wire/log_messages.h"

namespace gimbal {

enum class Sweep : uint8_t { kScan, kFlush };

// Whether a node's own sweeps cover the tablet: it is the owner, or its map replies call it the
// primary because the owner is down.
bool AnswersFor(NodeId node, const Tablet& tablet, const ClusterMap& map);

// A stock client sweeps one primary after another, so it misses a slot that passes from a node
// which it has not finished to one which it has, or which it does not know. Only the node that lost
// the slot is still to be asked. So that node remembers its losses, and fails the sweeps that they
// may have spoilt. See journal/bug-sweeps-missed-slots-that-moved.md.
class SweepGuard {
 public:
  // A sweep of the whole cluster is taken to last no longer, unless the coordinator says that scans
  // are going on. A scan of one node may last for any time.
  static constexpr Duration kSweepTimeMax = 10min;
  // A cursor carries a tag from 1 to this. More would take it past 2^53, and some clients keep it
  // in a double.
  static constexpr uint64_t kTagMax = 127;

  struct Known {
    // For each kind of sweep, the latest loss that cannot spoil a connection's next one.
    std::array<uint64_t, 2> losses{};
    // See ClientLink::PeerHost().
    uint64_t host = 0;
  };
  Known KnownToANewConnection(uint64_t host = 0) const {
    return {{losses_seen_, losses_seen_}, host};
  }

  // The slots that a sweep may still look for here: those that the node has, or has lately lost.
  std::vector<SlotRange> ExpectedSlots() const;
  // What those were when this process's ancestor stopped. It comes before the first map.
  void Inherit(std::vector<SlotRange> expected) { inherited_ = std::move(expected); }

  void OnMapChanged(NodeId self, const ClusterMap& map, std::span<const Tablet> changed,
                    Instant now);
  // After OnMapChanged(). `self` need not be in the map yet.
  void LookForPredecessor(const ServerInfo& self, const ClusterMap& map, Instant now);
  // The map still has a dead process at this address, so clients look for its slots here.
  bool AwaitsFailover() const { return awaits_failover_; }
  void OnSeal(const Seal& seal, Instant now);
  void OnMapShown() { shown_as_stand_in_ |= stands_in_; }
  void OnSwept(Sweep sweep) { swept_at_[static_cast<size_t>(sweep)] = Instant::max(); }
  void OnScansGoOn(Duration scanned_for, Instant now);
  // Returns what this node's seals should say now.
  Unswept Advance(Instant now);

  // Whether this node's part of a sweep of every primary must fail. No client says which sweep a
  // request belongs to, so each loss fails the next one from each host, and one on each
  // connection that is older.
  bool TakeWarning(Sweep sweep, Known& known);

  // For a scan that has passed over no slot which the node has lost.
  uint64_t NewTag();
  // Whether the node has lost `slot` or a later one since it gave out the tag, or never gave it.
  bool HasLostSince(uint64_t tag, size_t slot) const;

 private:
  enum class Part : uint8_t { kNone, kStandIn, kOwner };

  // Of slots to the owner of one epoch. Its seal may come before the map does.
  struct Loss {
    Instant at;
    // From 1, once the map shows it.
    uint64_t number = 0;
    // By kind of sweep: the new owner has said that none can have passed it by.
    std::array<bool, 2> harmless{};
    std::array<bool, 2> reported{};
  };

  std::span<Part> PartsOf(SlotRange slots) {
    return std::span(parts_).subspan(slots.first, slots.Size());
  }
  void Update(const Tablet& tablet, Part part, Instant now);
  bool IsMadeGood(const TabletRef& loss);
  void Forget(Instant long_ago, Instant before_all_scans);

  // By slot. Empty until there are tablets.
  std::vector<Part> parts_;
  bool stands_in_ = false;
  bool awaits_failover_ = false;
  // A client may have a map that names this node for slots which it does not own.
  bool shown_as_stand_in_ = false;
  // Since when clients have known it as a primary.
  std::optional<Instant> owner_since_;
  // Instant::max() stands for this turn.
  std::array<Instant, 2> swept_at_{Instant::min(), Instant::min()};
  // The latest stretch in which the cluster was scanned with no pause as long as kSweepTimeMax.
  Instant scans_began_at_ = Instant::min();
  Instant scans_seen_at_ = Instant::min();

  // Empty unless this process is an heir.
  std::optional<std::vector<SlotRange>> inherited_;
  std::map<TabletRef, Loss> losses_;
  uint64_t losses_seen_ = 0;
  // By host and kind of sweep, the latest loss that it has been warned of.
  std::map<uint64_t, std::array<uint64_t, 2>> warned_;
  Instant next_forgetting_at_ = Instant::min();

  // By tag: the end of the last slots that were lost since it was given out.
  std::array<std::optional<size_t>, kTagMax + 1> lost_below_;
  uint64_t tag_ = 0;
};

}  // namespace gimbal
