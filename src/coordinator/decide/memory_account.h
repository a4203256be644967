#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "coordinator/decide/context.h"
#include "wire/memory_limits.h"

namespace gimbal::coordination {

// A server can be this much fuller than its reports say, or a copy larger: the cleaner leaves some
// garbage alone, and no two servers lay records out alike.
inline constexpr double kUnusableShare = 1.0 / 256;
// So this is as far as a fill is sure to get. It is still beyond where writes stop.
inline constexpr double kFullnessWithSlack = kFullnessToFinish - kUnusableShare;

// Each server's memory, for one round of decisions: what it has committed, and what its fills still
// need. Every decision that gives a server a copy asks this account whether the copy fits.
//
// It starts from the servers' reports, and applies the limits by which they grant reservations
// (wire/memory_limits.h). A fill counts from the moment that it is decided on. What a server
// already holds of a tablet, as a donor or a filler, is not counted a second time.
class MemoryAccount {
 public:
  explicit MemoryAccount(const Context& context);

  // Adds the tablet's fills to the account or, with a `sign` of -1, takes them out.
  void Count(const Tablet& tablet, int sign);

  // The bytes of a complete copy, and how many of those the server would have to be sent.
  double SizeOf(SlotRange slots) const;
  double Lacking(ServerId id, SlotRange slots) const { return Lacking(id, slots, SizeOf(slots)); }
  // The same, for a caller that has the size already.
  double Lacking(ServerId id, SlotRange slots, double size) const;

  // About half of the data in `slots`, from their beginning; nothing if the part would be too small
  // to be worth a tablet, for a server like this one.
  std::optional<SlotRange> FirstHalf(SlotRange slots, ServerId id) const;

  // The bytes that it can be given while keeping its room to serve; negative if it is past that.
  double Room(ServerId id) const;
  double RoomAfter(ServerId id, SlotRange slots) const { return Room(id) - Lacking(id, slots); }
  // Whether it can be sent a copy of a tablet that has so many complete ones: it would reserve the
  // memory, and give up no more of its room to serve than the cluster's repairs make necessary.
  bool WouldAccept(ServerId id, SlotRange slots, size_t complete_copies) const;
  // How full a server is to be made so that copies stop sharing a machine: a little more than the
  // level at which all of them could. If there is no such level, servers keep their room to serve.
  double LevelForParting() const;
  // Whether the copy would leave it no fuller than that, and would be granted its room even if it
  // were somewhat larger than it seems.
  bool FitsWithin(double level, ServerId id, SlotRange slots) const;
  // Whether all that it is filling fits, if with no room to spare.
  bool FitsAllItsFills(ServerId id) const;
  // With all that it is filling, it would be fuller than the cluster's repairs make necessary.
  bool IsOverfilled(ServerId id) const;
  // By how many bytes, if it is also to have some slack.
  double Excess(ServerId id) const;
  bool HasAFillThatWaits(ServerId id) const { return servers_.at(id).awaited >= 1; }

  // Whether three copies of everything fit on the servers that are up, with no room to spare.
  bool HasMemoryForAllCopies() const { return has_memory_for_all_copies_; }
  // Whether a repair of them all would be sure to end.
  bool AllCopiesFitWithSlack() const { return AllCopiesFit(Budgets(), kFullnessWithSlack); }
  // The same, if no machine is to have two copies of anything.
  bool AllCopiesFitApartWithSlack() const;
  // Whether they fit there and leave the room to serve, with enough to spare for the largest of
  // these slots. With `apart`, a machine counts as one server.
  bool CouldMakeRoomFor(SlotRange slots, bool apart) const;
  // Whether they surely do not fit: by the lower of the two estimates of their size, and on all the
  // servers that are not down.
  bool SurelyLacksMemory() const { return surely_lacks_memory_; }
  // How many of the largest servers could be lost, with three copies of everything still fitting on
  // the others and leaving them room to serve.
  size_t RepairableCrashes() const;
  // The same for the loss of all the servers in one zone.
  bool CouldRepairWithout(std::string_view zone) const;

 private:
  // By first slot.
  using Sizes = std::map<Slot, CopySize>;

  struct Server {
    double budget = 0;
    double committed = 0;
    // What its fills still need, and the part of that which it has not been able to reserve.
    double incoming = 0;
    double awaited = 0;
    // What waves that have not begun will need. Other moves leave it free, but a repair may take
    // it.
    double queued = 0;
    Sizes copies;
  };

  // The share of the data in `whole` that lies in `part`.
  double ShareOf(SlotRange part, SlotRange whole) const;
  // The budgets of the servers that are up, smallest first.
  std::vector<double> Budgets(std::optional<std::string_view> without_zone = {}) const;
  // Of the servers that are up, what each can hold at that level less `kept_free`. With `apart`, a
  // machine counts as one server.
  std::vector<double> Rooms(bool apart, double level, double kept_free) const;
  // Whether three copies of everything fit, with none of these servers fuller than `level`.
  bool AllCopiesFit(std::span<const double> budgets, double level) const;

  const Context& context_;
  absl::flat_hash_map<ServerId, Server> servers_;
  // The tablets whose size a filler has reported.
  Sizes measured_;
  // Of three copies of everything.
  double bytes_needed_ = 0;
  bool has_memory_for_all_copies_ = false;
  bool surely_lacks_memory_ = false;
  // How full a repair is to make a server: a little more than the level at which three copies of
  // everything would fit. If there is no such level, servers keep all their room to serve.
  double repair_level_ = kFullnessForAnyCopy;
};

}  // namespace gimbal::coordination
