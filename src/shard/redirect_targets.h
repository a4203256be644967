#pragma once

// If one pipeline were redirected to a slot's new owner and then to the next, its later part would
// take the shorter way, and run first. See journal/bugs/bug-a-pipeline-was-sent-to-two-owners.md.

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <string>

#include "shard/pipeline_stops.h"
#include "wire/cluster_map.h"

namespace gimbal {

// Where one connection's pipelines have been sent by MOVED. The rest of each is sent there too,
// for as long as a stop would last, and that server passes it on in order.
//
// A target is given up once this server has owned the slot itself. So each server names a later
// owner than itself, and no client goes in a circle.
class RedirectTargets {
 public:
  struct Redirected {
    Slot slot = 0;
    const InputPlace& place;
    // As from SlotDirectory::Handovers().
    uint16_t handovers = 0;
  };

  // `moved` names the present owner. Returns the reply to give in its place.
  std::string Steer(const Redirected& request, std::string moved, const ClusterMap& map,
                    Instant now);

  // Whether a request there may be of a pipeline that was redirected for the slot.
  bool Reaches(Slot slot, const InputPlace& place) const;
  bool empty() const { return targets_.empty(); }
  // As for PipelineStops.
  void ForgetBefore(const InputPlace& place);

  size_t MemoryBytes() const;

 private:
  struct Target {
    std::string moved;
    uint16_t handovers = 0;
    MapVersion was_live_in = 0;
    Duration until_silence{};
    Instant ends_by;

    bool IsLive(const ClusterMap& map);
  };

  absl::flat_hash_map<Slot, Target> targets_;
  // The greatest of the targets'.
  Duration until_silence_{};
};

}  // namespace gimbal
