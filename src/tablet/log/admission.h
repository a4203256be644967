#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <limits>

#include "wire/log_messages.h"

namespace gimbal {

// An owner's account of its members' memory. Many owners write to one server, and none sees what
// the others have on the way. So each may use only a small allowance unasked; for more it makes a
// claim, and waits for every member to set the room aside.
class Admission {
 public:
  enum class Verdict { kNow, kLater, kNoRoom };

  // Members are numbered as in their tablet.
  explicit Admission(size_t members) : members_(members) {}

  // For an entry of `bytes`, behind `uncommitted` others. After kNow it must be ordered.
  Verdict Admit(size_t bytes, size_t uncommitted);

  // What the members should keep set aside, beyond the entries that are ordered.
  const RoomClaim& claim() const { return claim_; }
  bool HasAnswered(size_t member) const { return members_[member].granted.id == claim_.id; }

  void OnRoom(size_t member, const Room& room) { members_[member].room = room; }
  // Returns whether this was the last answer that writes were waiting for.
  bool OnGranted(size_t member, const RoomClaim& granted);

  // Gives up a claim that has not been used since the last call.
  void Tick();

 private:
  struct Member {
    Room room{std::numeric_limits<uint64_t>::max(), std::numeric_limits<uint64_t>::max()};
    RoomClaim granted;
  };

  void Claim(uint64_t bytes);

  absl::InlinedVector<Member, 4> members_;
  RoomClaim claim_;
  bool awaited_ = false;
  bool used_ = false;
};

}  // namespace gimbal
