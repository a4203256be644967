#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <limits>
#include <utility>

#include "wire/log_messages.h"

namespace gimbal {

// What an entry asks of each member's memory.
struct Demand {
  // The most that storing it can add, index included.
  size_t bytes = 0;
  // It only deletes stored keys, with at most one ONCE outcome for each.
  bool deletes = false;
  // How much of `bytes` every member gets back, from the records that it replaces.
  size_t replaced = 0;
  // Of an entry that stores no value: what it adds to a member that has none of its keys.
  size_t tombstone_bytes = 0;
  // It logs an expiry, so it may be a read's.
  bool expires = false;
};

// An owner's account of its members' memory. Many owners write to one server, and none sees what
// the others have on the way. So each may use only a small allowance unasked; for more it makes a
// claim, and waits for every member to set the room aside.
//
// A write is charged for what it adds. Until it commits it is held beside what it replaces, so one
// that is larger than the members' leeway is charged in full.
//
// Deleting a stored key must be possible when the members are full. Mostly that adds nothing, but
// the ONCE record of a deletion can be larger than the value that goes. Such entries may take a
// bounded overdraft, which is renewed only once every member has room again.
class Admission {
 public:
  enum class Verdict { kNow, kLater, kNoRoom };

  // Members are numbered as in their tablet.
  Admission(size_t members, size_t overdraft_max)
      : members_(members), overdraft_max_(overdraft_max) {}

  // For an entry behind `uncommitted` bytes of others. After kNow it must be ordered.
  Verdict Admit(Demand demand, size_t uncommitted);
  Room LeastRoom() const;
  // Otherwise it is admitted whatever it replaces, which then need not be looked up.
  bool ExceedsAllowance(size_t bytes) const { return bytes > LeastRoom().allowance; }
  // Whether a write has got kLater for lack of leeway since the last call. A commit may let it in.
  bool TakeWaitForLeeway() { return std::exchange(awaits_leeway_, false); }
  // The same for room that a member expects. Nothing tells when that has come.
  bool TakeWaitForRoom() { return std::exchange(awaits_room_, false); }
  // For a deletion that an overrun member cannot take now: kLater if it expects to free memory.
  Verdict AwaitOverrunMembers();
  bool IsOverrun(size_t member) const { return members_[member].room.is_overrun; }

  // Every member has each record with a later version, or has reserved the room for it.
  Version AnyLacksThrough() const;
  void OnLacksThrough(size_t member, Version version) { members_[member].lacks_through = version; }

  // Call it before claim() is sent. Until then smaller writes can use the rest of the last claim,
  // and need not queue behind the large one that wants the next.
  void ClaimWhatIsWanted();

  // What the members should keep set aside, beyond the entries that are ordered.
  const RoomClaim& claim() const { return claim_; }
  bool AwaitsClaim() const { return awaited_; }
  bool HasAnswered(size_t member) const { return members_[member].granted.id == claim_.id; }

  void OnRoom(size_t member, const Room& room) { members_[member].room = room; }
  // Returns whether this was the last answer that writes were waiting for.
  bool OnGranted(size_t member, const RoomClaim& granted);

  // Gives up a claim that has not been used since the last call.
  void Tick();

 private:
  static constexpr uint64_t kUnknown = std::numeric_limits<uint64_t>::max();

  struct Member {
    Room room{kUnknown, kUnknown, kUnknown};
    Version lacks_through{kUnknown};
    RoomClaim granted;
  };

  Verdict AdmitOrRefuse(Demand demand, size_t uncommitted);
  Verdict AdmitOverwrite(Demand demand, size_t uncommitted);
  Verdict AdmitWithinRoom(size_t bytes, size_t uncommitted);
  void Claim(uint64_t bytes);

  absl::InlinedVector<Member, 4> members_;
  size_t overdraft_max_;
  size_t overdraft_ = 0;
  RoomClaim claim_;
  // For the next claim: by the first write that has to wait, and by those behind it.
  uint64_t wanted_ = 0;
  uint64_t queued_ = 0;
  // A long queue takes several turns to run, so the next claim is out before its small writes have
  // been reached. They may still use this much of the last one. The members may count that room
  // toward the next, so it is no more than an owner may use unasked.
  uint64_t spare_ = 0;
  size_t claims_in_a_row_ = 0;
  bool awaited_ = false;
  bool used_ = false;
  bool awaits_leeway_ = false;
  bool awaits_room_ = false;
};

}  // namespace gimbal
