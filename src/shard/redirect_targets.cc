#include "shard/redirect_targets.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace gimbal {

bool RedirectTargets::Target::IsLive(const ClusterMap& map) {
  const auto is_it = [&](const auto& entry) {
    const ClientAddress address = entry.second.AddressForClients();
    return moved.ends_with(fmt::format(" {}:{}\r\n", address.host, address.port)) &&
           map.IsLive(entry.first);
  };
  if (was_live_in != map.version() && std::ranges::none_of(map.servers(), is_it)) return false;
  was_live_in = map.version();
  return true;
}

std::string RedirectTargets::Steer(const Redirected& request, std::string moved,
                                   const ClusterMap& map, Instant now) {
  const InputPlace& place = request.place;
  const Duration until_silence = place.silence + PipelineStops::kPipelinePause;
  Target& target = targets_[request.slot];
  if (place.silence >= target.until_silence || now >= target.ends_by ||
      request.handovers != target.handovers || (target.moved != moved && !target.IsLive(map))) {
    target = {.moved = std::move(moved),
              .handovers = request.handovers,
              .until_silence = until_silence,
              .ends_by = now + PipelineStops::kStopMax};
  } else if (place.IsPipelined()) {
    // A lone request may begin a pipeline, but a client that only ever sends those must catch up.
    target.until_silence = std::max(target.until_silence, until_silence);
  }
  until_silence_ = std::max(until_silence_, target.until_silence);
  return target.moved;
}

bool RedirectTargets::Reaches(Slot slot, const InputPlace& place) const {
  const auto found = targets_.find(slot);
  return found != targets_.end() && place.silence < found->second.until_silence;
}

void RedirectTargets::ForgetBefore(const InputPlace& place) {
  if (place.silence >= until_silence_) decltype(targets_)().swap(targets_);
}

size_t RedirectTargets::MemoryBytes() const {
  // With its reply, and its share of the table's spare room.
  constexpr size_t kBytesPerTarget = 160;
  return targets_.size() * kBytesPerTarget;
}

}  // namespace gimbal
