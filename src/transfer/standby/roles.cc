#include "transfer/standby/roles.h"

#include <algorithm>
#include <bitset>
#include <mutex>
#include <optional>
#include <random>
#include <thread>

#include "base/once.h"
#include "command/standby/steps.h"
#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// Asks about one slot of each tablet, unless several are on their way before the first reply.
class RoleErrand final : public Errand {
 public:
  explicit RoleErrand(std::optional<RegionRole> wanted) : Errand(Access::kKeepsUp) {
    if (wanted) wish_ = {std::to_string(wanted->source), std::to_string(wanted->term)};
  }

  std::vector<RegionRole> TakeRoles() { return std::move(roles_); }

 private:
  absl::StatusOr<bool> MakeJob(Slot slot, size_t /*cost*/, Job& job) override {
    constexpr size_t kAtOnceInALane = 16;
    const std::lock_guard lock(mutex_);
    if (is_known_[slot]) return false;
    job.words = {"SLOTROLE", ShortKeyOf(slot)};
    job.words.insert(job.words.end(), wish_.begin(), wish_.end());
    job.cost = kKeepingUp.window / kAtOnceInALane;
    return true;
  }

  absl::Status OnReply(Slot slot, const RespValue& reply) override {
    const std::vector<RespValue>& words = reply.elements;
    const SlotRange slots = words.size() == 4 ? SlotRange{static_cast<Slot>(words[2].integer),
                                                          static_cast<Slot>(words[3].integer)}
                                              : SlotRange{1, 0};
    if (!slots.Valid() || !slots.Contains(slot))
      return absl::InternalError("an unexpected reply to SLOTROLE");
    const RegionRole role{words[0].integer, static_cast<uint64_t>(words[1].integer)};
    const std::lock_guard lock(mutex_);
    for (const Slot each : slots.Each()) is_known_.set(each);
    if (std::ranges::count(roles_, role) == 0) roles_.push_back(role);
    return absl::OkStatus();
  }

  absl::Status OnFailure(Slot /*slot*/, const client::Result& result,
                         const absl::Status& cause) override {
    const bool is_final = result.error.starts_with("ERR") || result.error.starts_with("NOPERM");
    return is_final ? absl::FailedPreconditionError(cause.message()) : cause;
  }

  std::vector<std::string> wish_;
  std::mutex mutex_;
  std::bitset<kSlotCount> is_known_;
  std::vector<RegionRole> roles_;
};

absl::StatusOr<std::vector<RegionRole>> AskEveryTablet(Courier& cluster,
                                                       std::optional<RegionRole> wanted) {
  // Far from the cluster, slots that are far apart find many tablets in one round trip.
  constexpr size_t kStride = 10'127;
  std::vector<Slot> slots;
  for (size_t i = 0; i < kSlotCount; ++i) slots.push_back(i * kStride % kSlotCount);
  RoleErrand errand(wanted);
  if (absl::Status asked = cluster.Deliver(slots, errand); !asked.ok()) return asked;
  return errand.TakeRoles();
}

}  // namespace

absl::StatusOr<std::vector<RegionRole>> ReadRoles(Courier& cluster) {
  return AskEveryTablet(cluster, std::nullopt);
}

absl::Status SetRole(Courier& cluster, RegionRole role) {
  const Instant give_up_at = SystemClock().Now() + once::kTimeoutOfATool;
  while (SystemClock().Now() < give_up_at) {
    const absl::StatusOr<std::vector<RegionRole>> roles = AskEveryTablet(cluster, role);
    if (!roles.ok() || *roles == std::vector{role}) return roles.status();
    std::this_thread::sleep_for(20ms);
  }
  return absl::UnavailableError(
      "some tablets have not changed their role: that needs a coordinator, and all their servers");
}

RegionRole NewStandbyOf(int64_t source) {
  std::random_device random;
  return {source, std::uniform_int_distribution<uint64_t>(standby::kTermMin, INT64_MAX)(random)};
}

}  // namespace gimbal::transfer
