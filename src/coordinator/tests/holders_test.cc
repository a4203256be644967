#include "coordinator/decide/holders.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <ctime>
#include <limits>

#include "coordinator/watch/senses.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

// One server, whose disk has every other slot of the first few.
class OneDisk : public Clock {
 public:
  explicit OneDisk(size_t holdings) {
    Report report{.sequence = 1, .server = {.id = ServerId{1}, .name = "s1"}};
    for (Slot slot = 0; slot < 2 * holdings; slot += 2) {
      report.disk.holdings.push_back({.slots = {slot, slot}});
    }
    senses_.reports.Take({ServerId{1}, 0}, report);
    draft_.PutServer(report.server);
  }

  std::vector<Slot> SlotsHeldOf(SlotRange slots) const {
    std::vector<Slot> held;
    for (const Holder& holder : HoldersOf(context_, slots)) {
      held.push_back(holder.holding.slots.first);
    }
    return held;
  }

  // The least CPU time of several tries, so that other work on the machine does not count.
  std::clock_t CostOfFinding(Slot slot) const {
    std::clock_t least = std::numeric_limits<std::clock_t>::max();
    for (int tries = 0; tries < 10; ++tries) {
      const std::clock_t began = std::clock();
      for (int i = 0; i < 2000; ++i) HoldersOf(context_, {slot, slot});
      least = std::min(least, std::clock() - began);
    }
    return least;
  }

 private:
  Instant Now() const override { return {}; }
  WallMs WallNow() const override { return 0; }

  Senses senses_{*this, {}};
  Draft draft_{*this, {}, 1};
  Context context_{senses_.clock,     senses_.reports, senses_.detector, senses_.load,
                   senses_.latencies, draft_,          senses_.events};
};

TEST(Holders, AreThoseThatOverlapTheSlots) {
  const OneDisk disk(10);
  EXPECT_THAT(disk.SlotsHeldOf({0, 0}), ElementsAre(0));
  EXPECT_THAT(disk.SlotsHeldOf({3, 3}), IsEmpty());
  EXPECT_THAT(disk.SlotsHeldOf({3, 8}), ElementsAre(4, 6, 8));
  EXPECT_THAT(disk.SlotsHeldOf({18, 100}), ElementsAre(18));
  EXPECT_THAT(disk.SlotsHeldOf({19, 100}), IsEmpty());
}

TEST(Holders, AreFoundWithoutLookingAtEveryHolding) {
  const std::clock_t among_few = OneDisk(8).CostOfFinding(8);
  EXPECT_LE(OneDisk(8192).CostOfFinding(8192), 8 * std::max<std::clock_t>(among_few, 100));
}

}  // namespace
}  // namespace gimbal::coordination
