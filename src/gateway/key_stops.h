#pragma once

#include <string>
#include <string_view>

#include "gateway/relayed_request.h"
#include "shard/pipeline_stops.h"

namespace gimbal::gateway {

// A connection's PipelineStops, by slot. A request that may write any key shares one with all
// others.
class KeyStops {
 public:
  void Add(const RelayedRequest& refused, std::string_view reply, Instant now, Duration pause) {
    of_slots_.Add(OnItsSlots(refused), reply, now, pause);
    of_all_.Add(OnAllSlots(refused), reply, now, pause);
  }
  bool empty() const { return of_slots_.empty() && of_all_.empty(); }
  bool Stop(const RelayedRequest& request, Instant now) {
    std::string unused;
    // Each must see a repeat, to lift its stop.
    const bool is_stopped = of_all_.Stop(OnAllSlots(request), now, unused);
    return of_slots_.Stop(OnItsSlots(request), now, unused) || is_stopped;
  }
  void Widen(const RelayedRequest& whole, Instant now) {
    std::string unused;
    if (!of_slots_.Stop(OnItsSlots(whole), now, unused)) of_slots_.Widen(OnItsSlots(whole), now);
  }
  void ForgetBefore(const InputPlace& place) {
    of_slots_.ForgetBefore(place);
    of_all_.ForgetBefore(place);
  }
  size_t MemoryBytes() const { return of_slots_.MemoryBytes() + of_all_.MemoryBytes(); }

 private:
  static PipelineStops::Asked OnItsSlots(const RelayedRequest& request) {
    return {request.slots, request.writes, request.place, request.args.args()};
  }
  static PipelineStops::Asked OnAllSlots(const RelayedRequest& request) {
    return {{uint64_t{0}}, request.writes_any_key, request.place, request.args.args()};
  }

  PipelineStops of_slots_;
  PipelineStops of_all_;
};

}  // namespace gimbal::gateway
