#include "shard/map_confirmer.h"

#include <algorithm>

#include "base/marks.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// However many sweeps begin here, they cost a coordinator no more than one message in this time.
constexpr Duration kMapCheckSpacing = 2ms;
constexpr Duration kCoordinatorsAreSilentAfter = 100ms;

}  // namespace

bool MapConfirmer::HasEveryMapShownBy(Instant time) {
  if (time <= confirmed_through_) return true;
  if (wanted_through_ <= confirmed_through_) waiting_since_ = context_.clock.Now();
  wanted_through_ = std::max(wanted_through_, time);
  return false;
}

bool MapConfirmer::OnChecked(NodeId from, const MapChecked& checked) {
  if (wanted_through_ <= confirmed_through_ || checked.check_sent_at > context_.clock.Now()) {
    return false;
  }
  if (checked.version > context_.map.version()) {
    // A coordinator answers a report with its map.
    from.IsCoordinator() ? context_.events.OnNews()
                         : context_.outbox.Send(from, MapWanted{context_.map.version()});
    return false;
  }
  Instant through = checked.check_sent_at;
  if (from.IsCoordinator()) {
    // It may have been deposed.
    if (checked.age > kPromise) return false;
  } else {
    witnessed_[from] = through;
    for (const NodeId witness : Witnesses()) {
      through = std::min(through, witnessed_.try_emplace(witness, Instant::min()).first->second);
    }
  }
  if (through <= confirmed_through_) return false;
  if (!from.IsCoordinator()) Mark("map.confirmed_by_witnesses");
  confirmed_through_ = through;
  waiting_since_ = through;
  witnessed_.clear();
  return true;
}

std::vector<NodeId> MapConfirmer::Witnesses() const {
  std::vector<NodeId> witnesses;
  for (const auto& [id, server] : context_.map.servers()) {
    if (id == context_.self.server || !context_.map.IsLive(id)) continue;
    witnesses.push_back({id, static_cast<uint16_t>(context_.self.shard % server.shards)});
  }
  return witnesses;
}

Instant MapConfirmer::NextDeadline() const {
  if (wanted_through_ <= confirmed_through_) return Instant::max();
  const Instant next = asked_at_ + (asked_at_ < wanted_through_ ? kMapCheckSpacing : kPingInterval);
  return next < wanted_through_ + kHoldMax ? std::max(next, wanted_through_) : Instant::max();
}

void MapConfirmer::Advance(Instant now) {
  if (now < NextDeadline()) return;
  asked_at_ = now;
  for (uint16_t i = 0; i < coordinators_; ++i) {
    context_.outbox.Send(NodeId::Coordinator(i), MapCheck{now});
  }
  if (now - waiting_since_ < kCoordinatorsAreSilentAfter) return;
  for (const NodeId witness : Witnesses()) context_.outbox.Send(witness, MapCheck{now});
}

}  // namespace gimbal
