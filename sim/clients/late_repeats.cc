#include "sim/clients/late_repeats.h"

#include "sim/world/failure.h"

namespace gimbal::sim {

void LateRepeats::AddRequest() {
  // The caller's clock is wrong too.
  const WallMs born = TrueWallTime(world_) + world_.random.Between(-5s, 5s) / 1ms;
  const Slot slot = slots_.first + world_.random.Below(8) * (slots_.Size() / 8);
  const std::string name = fmt::format("{}@{}", requests_.size(), born);
  requests_.push_back({"ONCE", "77", name, "0", "INCR", KeyIn(slot, name)});
  Send(requests_.back());
}

void LateRepeats::Send(const Command& request) {
  const NodeId owner = cluster_.TabletOf(SlotOfKey(request.back())).Owner();
  replies_.push_back(console_.Send(Address::Of(owner), request));
}

void LateRepeats::KeepRepeating() {
  std::erase_if(replies_, [](const Awaited& reply) {
    Expect(*reply != ":2\r\n", "a late repeat was applied again");
    return reply->has_value();
  });
  Send(world_.random.Pick(requests_));
  world_.scheduler.After(world_.random.Between(0ms, 10ms), [this] { KeepRepeating(); });
}

}  // namespace gimbal::sim
