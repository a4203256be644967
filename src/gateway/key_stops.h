#pragma once

#include <string>
#include <string_view>

#include "gateway/relayed_request.h"
#include "shard/pipeline_stops.h"

namespace gimbal::gateway {

// A connection's PipelineStops, by key. A request that may write any key shares one with all
// others.
class KeyStops {
 public:
  void Add(const RelayedRequest& refused, std::string_view reply, Instant now, Duration pause) {
    of_keys_.Add(OnItsKeys(refused), reply, now, pause);
    of_all_.Add(OnAllKeys(refused), reply, now, pause);
  }
  bool empty() const { return of_keys_.empty() && of_all_.empty(); }
  bool Stop(const RelayedRequest& request, Instant now) {
    std::string unused;
    // Each must see a repeat, to lift its stop.
    const bool is_stopped = of_all_.Stop(OnAllKeys(request), now, unused);
    return of_keys_.Stop(OnItsKeys(request), now, unused) || is_stopped;
  }
  void Widen(const RelayedRequest& whole, Instant now) {
    std::string unused;
    if (!of_keys_.Stop(OnItsKeys(whole), now, unused)) of_keys_.Widen(OnItsKeys(whole), now);
  }
  void ForgetBefore(const InputPlace& place) {
    of_keys_.ForgetBefore(place);
    of_all_.ForgetBefore(place);
  }
  size_t MemoryBytes() const { return of_keys_.MemoryBytes() + of_all_.MemoryBytes(); }

 private:
  static PipelineStops::Asked OnItsKeys(const RelayedRequest& request) {
    return {request.keys, request.writes, request.place, request.args.args()};
  }
  static PipelineStops::Asked OnAllKeys(const RelayedRequest& request) {
    return {{uint64_t{0}}, request.writes_any_key, request.place, request.args.args()};
  }

  PipelineStops of_keys_;
  PipelineStops of_all_;
};

}  // namespace gimbal::gateway
