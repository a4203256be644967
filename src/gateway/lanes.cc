#include "gateway/lanes.h"

#include <algorithm>
#include <utility>

namespace gimbal::gateway {

void Lanes::SetPassesLoginsOn(bool passes) {
  generation_ += std::exchange(passes_logins_on_, passes) != passes;
}

std::shared_ptr<Lane> Lanes::For(const ClientState& client) {
  if (client.rights == Rights::kNone) return nullptr;
  // Not the connection's own limit of cost, or one client could have dozens of lanes opened.
  Lane::Key key{client.IsBatch(), client.user == nullptr ? uint8_t{0} : client.user->cost_max_ms};
  if (passes_logins_on_ && client.user != nullptr) {
    key.user = client.user->name;
    key.password = client.user->password;
  }
  return With(key);
}

std::shared_ptr<Lane> Lanes::With(const Lane::Key& key) {
  Open& open = lanes_[key];
  if (open.lane == nullptr) open = {open_(key), time_missed_};
  open.was_unused = false;
  return open.lane;
}

void Lanes::CloseUnused(bool keeps_one) {
  const std::shared_ptr<Lane> kept = passes_logins_on_ || !keeps_one ? nullptr : With({});
  for (auto one = lanes_.begin(); one != lanes_.end();) {
    Open& open = one->second;
    const bool is_unused = open.lane.use_count() == 1;
    one = std::exchange(open.was_unused, is_unused) && is_unused ? lanes_.erase(one) : ++one;
  }
}

void Lanes::NoteTimeMissed() {
  for (const auto& [key, open] : lanes_) {
    time_missed_ = std::max(time_missed_, open.missed_before + open.lane->cluster.time_missed());
  }
}

}  // namespace gimbal::gateway
