#include "command/node/sweep_guard.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// Stands for whatever an earlier process at this address owned.
constexpr TabletRef kPredecessors{kAllSlots, Epoch{}};
// Stands for the losses that only a scan of over kSweepTimeMax can have missed.
constexpr TabletRef kOldLosses{kAllSlots, Epoch{UINT32_MAX}};
// Marks slots that an ancestor's files name. No real loss has it, since it is the first epoch.
constexpr Epoch kInherited{1};
// Far more than sweep one cluster. Any further hosts share one warning with all the others.
constexpr size_t kWarnedHostsMax = 4096;

}  // namespace

// As ShownMembers() in map_replies.cc.
bool AnswersFor(NodeId node, const Tablet& tablet, const ClusterMap& map) {
  if (tablet.Owner() == node) return true;
  if (Planted("sweep.passes_over_lost_slots")) return false;
  const auto* const first_live =
      std::ranges::find_if(tablet.members, [&](NodeId any) { return map.IsLive(any.server); });
  return first_live == tablet.members.end() || *first_live == node;
}

void SweepGuard::OnMapChanged(NodeId self, const ClusterMap& map, std::span<const Tablet> changed,
                              Instant now) {
  if (map.tablets().empty()) return;
  const bool is_first = parts_.empty();
  parts_.resize(kSlotCount);
  for (const Tablet& tablet : changed) {
    const Part other = AnswersFor(self, tablet, map) ? Part::kStandIn : Part::kNone;
    Update(tablet, tablet.Owner() == self ? Part::kOwner : other, now);
  }
  stands_in_ = std::ranges::find(parts_, Part::kStandIn) != parts_.end();
  shown_as_stand_in_ &= stands_in_;
  if (std::ranges::find(parts_, Part::kOwner) == parts_.end()) {
    owner_since_.reset();
  } else if (!owner_since_) {
    owner_since_ = is_first ? Instant::min() : now;
  }
  if (!is_first) return;
  // So that a cursor from an earlier process is unlikely to be taken.
  tag_ = static_cast<uint64_t>(self.server) % kTagMax;
  if (!inherited_) {
    if (!owner_since_) losses_[kPredecessors] = {now, ++losses_seen_};
    return;
  }
  // They count as lost for as long as this process does not have them.
  for (const SlotRange slots : *inherited_) {
    losses_[{slots, kInherited}] = {now, ++losses_seen_};
  }
  // A sweep may have passed the ancestor.
  swept_at_.fill(now);
}

void SweepGuard::LookForPredecessor(const ServerInfo& self, const ClusterMap& map, Instant now) {
  const auto is_shown_here = [&](const auto& entry) {
    const ServerInfo& other = entry.second;
    if (other.port != self.port || other.id == self.id || other.host != self.host) return false;
    if (!map.IsLive(other.id)) return false;
    // It may be a server that announces this address by mistake, so it counts only as a primary.
    return std::ranges::any_of(map.tablets(), [&](const Tablet& tablet) {
      const auto* const first_live =
          std::ranges::find_if(tablet.members, [&](NodeId any) { return map.IsLive(any.server); });
      return first_live != tablet.members.end() && first_live->server == other.id;
    });
  };
  const bool awaited =
      std::exchange(awaits_failover_, std::ranges::any_of(map.servers(), is_shown_here));
  // Its slots leave this address only now, however long ago this process began.
  if (awaited && !awaits_failover_ && !inherited_) losses_[kPredecessors] = {now, ++losses_seen_};
}

std::vector<SlotRange> SweepGuard::ExpectedSlots() const {
  if (parts_.empty()) return inherited_.value_or(std::vector{kAllSlots});
  std::vector<bool> expected(kSlotCount);
  for (const auto& [tablet, loss] : losses_) {
    if (std::ranges::all_of(loss.harmless, std::identity())) continue;
    std::fill_n(expected.begin() + tablet.slots.first, tablet.slots.Size(), true);
  }
  std::vector<SlotRange> ranges;
  for (const Slot slot : kAllSlots.Each()) {
    const bool is_shown = parts_[slot] >= (shown_as_stand_in_ ? Part::kStandIn : Part::kOwner);
    if (!expected[slot] && !is_shown) continue;
    if (ranges.empty() || ranges.back().last + 1 != slot) ranges.push_back({slot, slot});
    ranges.back().last = slot;
  }
  return ranges;
}

void SweepGuard::Update(const Tablet& tablet, Part part, Instant now) {
  const std::span<Part> parts = PartsOf(tablet.slots);
  const Part before = std::ranges::max(parts);
  std::ranges::fill(parts, part);
  // Clients know it as the primary from the time when it was the owner.
  if (before == Part::kOwner && part == Part::kStandIn) shown_as_stand_in_ = true;
  if (before == Part::kNone || part != Part::kNone) return;

  for (std::optional<size_t>& end : lost_below_) {
    if (end) end = std::max(*end, size_t{tablet.slots.last} + 1);
  }
  if (before == Part::kStandIn && !shown_as_stand_in_) return;
  Loss& loss = losses_[{tablet.slots, tablet.epoch}];
  loss = {now, ++losses_seen_, loss.harmless};
}

void SweepGuard::OnSeal(const Seal& seal, Instant now) {
  if (parts_.empty()) return;
  if (!losses_.contains(seal.proposal) &&
      std::ranges::max(PartsOf(seal.proposal.slots)) != Part::kOwner) {
    return;
  }
  Loss& loss = losses_.try_emplace(seal.proposal, Loss{now}).first->second;
  loss.harmless[static_cast<size_t>(Sweep::kScan)] |= seal.unswept.by_scans;
  loss.harmless[static_cast<size_t>(Sweep::kFlush)] |= seal.unswept.by_flushes;
}

void SweepGuard::OnScansGoOn(Duration scanned_for, Instant now) {
  if (scans_seen_at_ < now - kSweepTimeMax) scans_began_at_ = now;
  scans_began_at_ = std::min(scans_began_at_, now - std::clamp<Duration>(scanned_for, 0s, 24h));
  scans_seen_at_ = now;
}

// Scans may go on for good, so the losses that are kept for their sake become one.
void SweepGuard::Forget(Instant long_ago, Instant before_all_scans) {
  constexpr auto kScan = static_cast<size_t>(Sweep::kScan);
  Loss old{.at = Instant::min(), .harmless = {true, true}, .reported = {true, true}};
  for (const auto& [tablet, loss] : losses_) {
    if (loss.at >= long_ago || loss.at < before_all_scans) continue;
    if (loss.number == 0 || loss.harmless[kScan] || IsMadeGood(tablet)) continue;
    old.at = std::max(old.at, loss.at);
    old.number = std::max(old.number, loss.number);
    old.harmless[kScan] = false;
    old.reported[kScan] &= loss.reported[kScan];
  }
  std::erase_if(losses_, [&](const auto& entry) { return entry.second.at < long_ago; });
  if (old.number != 0) losses_[kOldLosses] = old;
  if (losses_.empty()) warned_.clear();
}

Unswept SweepGuard::Advance(Instant now) {
  const Instant long_ago = now - kSweepTimeMax;
  const Instant before_all_scans =
      scans_seen_at_ < long_ago ? long_ago : scans_began_at_ - kSweepTimeMax;
  if (now >= next_forgetting_at_) {
    next_forgetting_at_ = now + 1s;
    Forget(long_ago, before_all_scans);
  }
  for (Instant& at : swept_at_) at = std::min(at, now);
  const auto is_unswept = [&](Sweep sweep, Instant since) {
    return owner_since_ && *owner_since_ <= since && swept_at_[static_cast<size_t>(sweep)] < since;
  };
  return {.by_scans = is_unswept(Sweep::kScan, before_all_scans),
          .by_flushes = is_unswept(Sweep::kFlush, long_ago)};
}

bool SweepGuard::IsMadeGood(const TabletRef& loss) {
  // The slots that it has been given since need not be those.
  if (loss == kPredecessors) return false;
  return std::ranges::min(PartsOf(loss.slots)) != Part::kNone;
}

bool SweepGuard::TakeWarning(Sweep sweep, Known& known) {
  const auto kind = static_cast<size_t>(sweep);
  const auto host = warned_.find(known.host);
  const bool is_tracked = host != warned_.end() || warned_.size() < kWarnedHostsMax;
  uint64_t through = known.losses[kind];
  if (is_tracked) through = std::min(through, host == warned_.end() ? 0 : host->second[kind]);
  bool warns = false;
  for (auto& [tablet, loss] : losses_) {
    if (loss.number == 0 || loss.harmless[kind]) continue;
    if ((loss.reported[kind] && loss.number <= through) || IsMadeGood(tablet)) continue;
    warns = loss.reported[kind] = true;
  }
  if (warns) known.losses[kind] = losses_seen_;
  if (warns && is_tracked) warned_[known.host][kind] = losses_seen_;
  return warns && !Planted("sweep.forgets_earlier_losses");
}

// The tag changes only when it must, so it comes round again only after that many losses, each with
// a scan between it and the next.
uint64_t SweepGuard::NewTag() {
  if (lost_below_[tag_] != size_t{0}) {
    tag_ = tag_ % kTagMax + 1;
    lost_below_[tag_] = 0;
  }
  return tag_;
}

bool SweepGuard::HasLostSince(uint64_t tag, size_t slot) const {
  if (Planted("scan.passes_over_slots_that_left")) return false;
  return tag > kTagMax || !lost_below_[tag] || slot < *lost_below_[tag];
}

}  // namespace gimbal
