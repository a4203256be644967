#include "tablet/log/admission.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// A claim costs a round trip, so it also covers the writes that follow.
constexpr uint64_t kAllowancesPerClaim = 4;
// And those that wait, up to one part in this many of the room. Other owners take what is claimed
// for gone, so a larger part would make them refuse writes that fit.
constexpr uint64_t kShareForQueuedWrites = 6;
// After this many claims without a rest, writes are queueing for room.
constexpr size_t kClaimsOfAQueue = 16;

}  // namespace

Admission::Verdict Admission::Admit(Demand demand, size_t uncommitted) {
  const Verdict verdict = AdmitOrRefuse(demand, uncommitted);
  const auto stays_full = [&](const Member& member) {
    return member.room.bytes < demand.bytes && !member.room.is_expected;
  };
  if (verdict != Verdict::kNoRoom || std::ranges::any_of(members_, stays_full)) return verdict;
  Mark("owner.awaited_the_room_of_tombstones");
  awaits_room_ = true;
  return Verdict::kLater;
}

Admission::Verdict Admission::AwaitOverrunMembers() {
  const auto stays_overrun = [](const Member& member) {
    return member.room.is_overrun && !member.room.is_expected;
  };
  if (std::ranges::any_of(members_, stays_overrun)) return Verdict::kNoRoom;
  Mark("owner.awaited_an_overrun_member");
  awaits_room_ = true;
  return Verdict::kLater;
}

Admission::Verdict Admission::AdmitOrRefuse(Demand demand, size_t uncommitted) {
  if (demand.bytes == 0) return Verdict::kNow;
  if (demand.replaced > 0 && demand.bytes <= LeastRoom().leeway) {
    return AdmitOverwrite(demand, uncommitted);
  }
  const Verdict verdict = AdmitWithinRoom(demand.bytes, uncommitted);
  if (verdict != Verdict::kNoRoom || !demand.deletes) return verdict;
  if (overdraft_ + demand.bytes > overdraft_max_ && !Planted("admission.overdraft_has_no_bound")) {
    return verdict;
  }
  Mark("owner.overdrew_for_a_deletion");
  overdraft_ += demand.bytes;
  return Verdict::kNow;
}

Admission::Verdict Admission::AdmitOverwrite(Demand demand, size_t uncommitted) {
  if (uncommitted + demand.bytes <= LeastRoom().leeway) {
    if (demand.bytes <= demand.replaced) return Verdict::kNow;
    return AdmitWithinRoom(demand.bytes - demand.replaced, uncommitted);
  }
  if (AdmitWithinRoom(demand.bytes, uncommitted) == Verdict::kNow) return Verdict::kNow;
  awaits_leeway_ = true;
  return Verdict::kLater;
}

Version Admission::AnyLacksThrough() const {
  return std::ranges::max(members_, {}, &Member::lacks_through).lacks_through;
}

Room Admission::LeastRoom() const {
  Room least = members_.front().room;
  for (const Member& member : members_) {
    least = {std::min(least.bytes, member.room.bytes),
             std::min(least.allowance, member.room.allowance),
             std::min(least.leeway, member.room.leeway)};
  }
  return least;
}

Admission::Verdict Admission::AdmitWithinRoom(size_t bytes, size_t uncommitted) {
  const Room least = LeastRoom();
  if (uncommitted + bytes <= least.allowance) return Verdict::kNow;
  if (awaited_) {
    if (bytes > spare_) return Verdict::kLater;
    spare_ -= bytes;
    return Verdict::kNow;
  }
  if (bytes <= claim_.bytes) {
    claim_.bytes -= bytes;
    used_ = true;
    return Verdict::kNow;
  }
  if (wanted_ > 0) {
    queued_ = std::min(queued_ + bytes, least.bytes / kShareForQueuedWrites);
    return Verdict::kLater;
  }
  if (bytes > least.bytes + claim_.bytes) return Verdict::kNoRoom;
  wanted_ = bytes + kAllowancesPerClaim * least.allowance;
  return Verdict::kLater;
}

void Admission::ClaimWhatIsWanted() {
  if (wanted_ == 0) return;
  Mark("owner.claimed_room");
  const bool has_a_queue = ++claims_in_a_row_ > kClaimsOfAQueue;
  spare_ = has_a_queue ? std::min(claim_.bytes, LeastRoom().allowance) : 0;
  Claim(std::exchange(wanted_, 0) + std::exchange(queued_, 0));
}

void Admission::Claim(uint64_t bytes) {
  claim_ = {claim_.id + 1, bytes};
  awaited_ = used_ = bytes > 0;
}

bool Admission::OnGranted(size_t member, const RoomClaim& granted) {
  if (granted.id != claim_.id) return false;
  members_[member].granted = granted;
  if (!awaited_) return false;
  claim_.bytes = std::min(claim_.bytes, granted.bytes);
  awaited_ = std::ranges::any_of(members_, [&](auto& any) { return any.granted.id != claim_.id; });
  return !awaited_;
}

void Admission::Tick() {
  if (!awaited_) claims_in_a_row_ = 0;
  if (overdraft_ > 0 && LeastRoom().bytes > 0) overdraft_ = 0;
  const bool holds_any = std::ranges::any_of(members_, [&](const Member& member) {
    return member.granted.id == claim_.id && member.granted.bytes > 0;
  });
  if (!awaited_ && !std::exchange(used_, false) && holds_any) Claim(0);
}

}  // namespace gimbal
