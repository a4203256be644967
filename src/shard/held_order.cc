#include "shard/held_order.h"

#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

bool MustKeepOrder(const Request& earlier, const Request& later) {
  const Route& one = earlier.call.route;
  const Route& other = later.call.route;
  if (one.slot != other.slot && !one.spans_slots && !other.spans_slots) return false;
  if (one.writes || other.writes) return true;
  return MayShareAKey(one, earlier.args.args(), other, later.args.args()) &&
         !Planted("read.overtakes_a_held_read");
}

}  // namespace

void HeldOrder::Add(Request& request) {
  if (!request.call.keeps_order || request.at_shard.among_held) return;
  std::list<Request*>& held = held_[request.from.get()];
  request.at_shard.among_held = held.insert(held.end(), &request);
}

bool HeldOrder::MustFollow(Request& request) {
  if (!request.call.follows) return false;
  const auto held = held_.find(request.from.get());
  if (held == held_.end()) return false;
  for (auto at = request.at_shard.among_held.value_or(held->second.end());
       at != held->second.begin();) {
    Request& earlier = **--at;
    if (!MustKeepOrder(earlier, request)) continue;
    request.at_shard.leader = &earlier;
    ++earlier.at_shard.followers;
    return true;
  }
  return false;
}

std::vector<Request*> HeldOrder::NextInSlot(const Request& first,
                                            absl::FunctionRef<bool(const Request&)> take) const {
  constexpr size_t kLooksMax = 256;
  if (!first.at_shard.among_held) return {};
  std::vector<Request*> found;
  bool is_past_it = false;
  size_t looks = 0;
  for (Request* request : held_.at(first.from.get())) {
    if (++looks > kLooksMax) break;
    const Route& route = request->call.route;
    if (request == &first) {
      is_past_it = true;
    } else if (route.slot == first.call.route.slot || route.spans_slots) {
      if (!is_past_it || !take(*request)) break;
      found.push_back(request);
    }
  }
  return found;
}

void HeldOrder::Remove(Request& request, absl::FunctionRef<void(Request&)> release) {
  Request::AtShard& state = request.at_shard;
  if (Request* leader = std::exchange(state.leader, nullptr)) --leader->at_shard.followers;
  if (!state.among_held) return;
  const auto held = held_.find(request.from.get());
  auto later = held->second.erase(*std::exchange(state.among_held, std::nullopt));
  for (; state.followers > 0; ++later) {
    if ((*later)->at_shard.leader != &request) continue;
    (*later)->at_shard.leader = nullptr;
    --state.followers;
    release(**later);
  }
  if (held->second.empty()) held_.erase(held);
}

}  // namespace gimbal
