#include "transfer/standby/roles.h"

#include <algorithm>
#include <bitset>
#include <random>
#include <thread>

#include "base/once.h"
#include "client/resp_writer.h"
#include "command/standby/steps.h"
#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// Asks about one slot of each tablet. Far from the cluster, slots that are far apart find many
// tablets in one round trip.
absl::StatusOr<std::vector<RegionRole>> AskEveryTablet(const CourierOptions& cluster,
                                                       std::optional<RegionRole> wanted) {
  constexpr size_t kStride = 10'127;
  std::vector<RegionRole> roles;
  std::bitset<kSlotCount> is_known;
  const auto on_reply = [&](Slot, const RespValue& reply) {
    const std::vector<RespValue>& words = reply.elements;
    const SlotRange slots = words.size() == 4 ? SlotRange{static_cast<Slot>(words[2].integer),
                                                          static_cast<Slot>(words[3].integer)}
                                              : SlotRange{1, 0};
    if (!slots.Valid()) return absl::InternalError("an unexpected reply to SLOTROLE");
    for (const Slot slot : slots.Each()) is_known.set(slot);
    const RegionRole role{words[0].integer, static_cast<uint64_t>(words[1].integer)};
    if (std::ranges::count(roles, role) == 0) roles.push_back(role);
    return absl::OkStatus();
  };
  const auto supply = [&](Slot slot, size_t) -> std::optional<Courier::Job> {
    if (is_known[slot]) return std::nullopt;
    is_known.set(slot);
    Courier::Job job;
    wanted ? AppendCommand({"SLOTROLE", ShortKeyOf(slot), std::to_string(wanted->source),
                            std::to_string(wanted->term)},
                           job.command)
           : AppendCommand({"SLOTROLE", ShortKeyOf(slot)}, job.command);
    return job;
  };
  CourierOptions unhurried = cluster;
  unhurried.keeps_up = false;
  Courier courier(unhurried, on_reply, supply);
  for (size_t i = 0; i < kSlotCount; ++i) courier.Open(i * kStride % kSlotCount);
  if (absl::Status asked = courier.Deliver(); !asked.ok()) return asked;
  return roles;
}

}  // namespace

absl::StatusOr<std::vector<RegionRole>> ReadRoles(const CourierOptions& cluster) {
  return AskEveryTablet(cluster, std::nullopt);
}

absl::Status SetRole(const CourierOptions& cluster, RegionRole role) {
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
