#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/slot.h"
#include "client/net/remote.h"
#include "client/resp_reader.h"

namespace gimbal::client {

struct RouteMember {
  Remote* shard;
  // The shard's Preferred(), as it was when the map was last loaded.
  Remote* remote;
  // It can answer a read without asking another server, and has not redirected one since then.
  bool complete = true;
  bool filling = false;

  Remote* RemoteFor(const Request& request) const { return request.in_order ? shard : remote; }
};

// A client's view of the cluster: who holds each slot, the owner first.
class SlotRoutes {
 public:
  using Route = std::vector<RouteMember>;

  // Each returns false, and changes nothing, if the reply is not a map or is an older one.
  bool LoadClusterSlots(const RespValue& reply, Remotes& remotes);
  // The reply is the whole map, or what has changed since version().
  bool LoadGimbalMap(const RespValue& reply, Remotes& remotes);

  // Empty if nobody is known to hold the slot.
  std::span<RouteMember> Of(Slot slot) { return entries_[entry_of_slot_[slot]].route; }
  // A version that the slot's log is known to have reached, or 0.
  uint64_t ReachedBy(Slot slot) const { return entries_[entry_of_slot_[slot]].reached; }
  // For a remote that has redirected a request. Until the next map, reads prefer the others.
  void Doubt(const Request& request, const Remote& remote);
  void SetOwner(Slot slot, Remote& owner);

  bool loaded() const { return entries_.size() > 1; }
  // Of Gimbal's map, or 0.
  int64_t version() const { return version_; }
  Instant loaded_whole_at() const { return loaded_whole_at_; }
  // Whether some member was filling when the map was loaded.
  bool filling() const { return filling_; }
  // And whether some tablet was changing hands.
  bool changing() const { return changing_; }

 private:
  struct Entry {
    SlotRange slots;
    Route route;
    uint64_t reached = 0;
    bool changing = false;
  };

  static std::optional<Entry> ReadTablet(const RespValue& tablet, Remotes& remotes);
  void Replace(std::vector<Entry> entries);
  // Keeps the entries that none of `changed` overlaps.
  void Overlay(std::vector<Entry> changed);
  // Forgets the doubts, and sums up the entries.
  void Refresh();

  std::vector<Entry> entries_{1};  // The first is empty, and is for the slots that have none.
  std::array<uint16_t, kSlotCount> entry_of_slot_{};
  int64_t version_ = 0;
  Instant loaded_whole_at_;
  int older_in_a_row_ = 0;
  bool has_doubts_ = false;
  bool filling_ = false;
  bool changing_ = false;
};

}  // namespace gimbal::client
