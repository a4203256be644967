#include "coordinator/decide/repair_outlook.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "coordinator/decide/memory_account.h"
#include "coordinator/decide/operations.h"

namespace gimbal::coordination {
namespace {

// An estimate looks at every tablet.
constexpr Duration kEstimateInterval = 1s;

}  // namespace

void RepairOutlook::Review() {
  const SomeTablets unsettled = context_.draft.Unsettled();
  if (unsettled.empty()) return;
  const ClusterMap& map = context_.map();
  const Instant now = context_.clock.Now();
  const size_t live =
      std::ranges::count_if(map.servers(), [&](const auto& one) { return map.IsLive(one.first); });
  if (std::exchange(live_servers_, live) != live || now >= next_estimate_at_) {
    next_estimate_at_ = now + kEstimateInterval;
    const bool cannot_end = MemoryAccount(context_).SurelyLacksMemory();
    if (!std::exchange(cannot_end_, cannot_end) && cannot_end) {
      context_.events.Add("repair",
                          "three copies do not fit on the servers that are left, so third copies "
                          "wait and leave the room to writes");
    }
  }
  std::vector<Tablet> changed;
  for (const Tablet& tablet : unsettled) {
    const bool cannot_end = cannot_end_ && !tablet.filling.empty() && map.IsRestoring(tablet);
    if (cannot_end == tablet.repair_cannot_end) continue;
    changed.emplace_back(tablet).repair_cannot_end = cannot_end;
  }
  context_.operations->Write({std::move(changed)});
}

}  // namespace gimbal::coordination
