#include "disk/joint_load.h"

#include <algorithm>

#include "base/bytes.h"

namespace gimbal {
namespace {

bool CleanUntilWithinLimit(Store& store) {
  while (JointLoad::IsOverLimit(store.pool())) {
    if (!store.HasWork()) return false;
    store.Work();
  }
  return true;
}

}  // namespace

bool JointLoad::IsOverLimit(const MemoryPool& pool) {
  constexpr size_t kSlackShare = 16;
  constexpr size_t kSlackBytesMin = 16 * kMiB;
  const size_t slack = std::max(pool.Budget() / kSlackShare, kSlackBytesMin);
  return pool.Used() + pool.Overhead() > pool.Budget() + slack;
}

bool JointLoad::MakeRoom(Store& own) {
  if (CleanUntilWithinLimit(own)) return true;
  const auto clean = [](const Waiting& shard) { return CleanUntilWithinLimit(*shard.store); };
  const auto shed_tombstones = [&](const Waiting& shard) {
    for (const auto& copy : *shard.copies) {
      if (copy->records->TombstoneBytes() > 0) copy->ForgetDeletions();
    }
    return clean(shard);
  };
  const std::lock_guard lock(cleaning_);
  return std::ranges::any_of(waiting_, clean) || std::ranges::any_of(waiting_, shed_tombstones);
}

void JointLoad::Finish(Store& store, const Copies& copies, absl::FunctionRef<bool()> second_try) {
  {
    const std::lock_guard lock(cleaning_);
    waiting_.push_back({&store, &copies});
  }
  first_tries_.arrive_and_wait();
  {
    const std::lock_guard lock(turn_);
    fits_ = fits_ && second_try();
  }
  second_tries_.arrive_and_wait();
}

}  // namespace gimbal
