#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <ranges>
#include <vector>

#include "tablet/context.h"
#include "tablet/log/backup.h"
#include "tablet/log/owner.h"
#include "tablet/slots/slot_table.h"

namespace gimbal {

// A shard's current memberships. Every install and seal goes through here.
class Replicas {
 public:
  Replicas(Context& context, SlotTable& slots) : context_(context), slots_(slots) {}

  // Null unless installed and unsealed in exactly that epoch.
  Replica* Find(const TabletRef& tablet) const;
  Owner* FindOwner(const TabletRef& tablet) const;
  Backup* FindBackup(const TabletRef& tablet) const;

  auto All() const {
    return replicas_ | std::views::transform([](const auto& at) -> Replica& { return *at.second; });
  }

  // Those that share a slot with the range.
  auto Overlapping(SlotRange slots) const {
    const Replica* first = slots_[slots.first].replica;
    return std::ranges::subrange(
               replicas_.lower_bound(first != nullptr ? first->ref().slots.first : slots.first),
               replicas_.upper_bound(slots.last)) |
           std::views::transform([](const auto& at) -> Replica& { return *at.second; });
  }

  // The tablets that the shard shares with `node`. The list lasts until the next install or seal.
  const std::vector<TabletRef>& SharedWith(NodeId node) const;
  // The members of all of them, the shard itself too.
  auto Members() const { return std::views::keys(Shared()); }

  // The entries that it has of these slots, sealed or not.
  Holdings HeldIn(SlotRange slots) const;

  // Seals every replica of an earlier epoch that shares a slot with `successor`, and refuses such
  // epochs from now on. Returns whether there was any.
  bool SealBefore(const TabletRef& successor);

  // An epoch is installed at most once, and never after a later one is known.
  bool MayInstall(const TabletRef& tablet) const;

  // Requires MayInstall().
  template <typename Role, typename... Rest>
  Role& Install(gimbal::Install install, Rest... rest) {
    const TabletRef tablet = install.tablet;
    SealBefore(tablet);
    auto replica = std::make_unique<Role>(context_, slots_, std::move(install), rest...);
    Role& role = *replica;
    replicas_[tablet.slots.first] = std::move(replica);
    shared_.clear();
    Touch(role);
    context_.events.OnMembership(tablet.slots, true);
    return role;
  }

  // The replica may have something to send at the end of this turn.
  void Touch(Replica& replica);
  // After large commits it leaves the other replicas for the next turn, which must come at once.
  void Flush();
  bool HasUnflushed() const { return !touched_.empty(); }
  void Tick(Instant now);

 private:
  using TabletsByMember = absl::btree_map<NodeId, std::vector<TabletRef>>;

  const TabletsByMember& Shared() const;

  Context& context_;
  SlotTable& slots_;
  // By first slot.
  absl::btree_map<Slot, std::unique_ptr<Replica>> replicas_;
  std::vector<Replica*> touched_;
  // Every ping needs these, and they seldom change. Empty until they are next needed.
  mutable TabletsByMember shared_;
};

}  // namespace gimbal
