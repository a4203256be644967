#include "node/server/crowding.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

struct Thread {
  explicit Thread(SpareCore spare) : crowding(spare) {}

  void Run(Duration length, int percent_waiting) {
    for (const Instant end = now + length; now < end;) {
      now += 1ms;
      waited += Duration(10us) * percent_waiting;
      if (crowding.IsLookDue(now)) crowding.Look(now, waited);
    }
  }

  Crowding crowding;
  Instant now = Instant{} + 1h;
  Duration waited{};
};

TEST(Crowding, IgnoresShortWaitsAndSingleLongOnes) {
  Thread thread(SpareCore::kShared);
  for (int i = 0; i < 100; ++i) {
    thread.Run(100ms, 1);
    thread.waited += 20ms;
    EXPECT_TRUE(thread.crowding.AllowsPolling());
  }
}

TEST(Crowding, GivesUpPollingFirstAndTheSpareCoreOnlyIfThatWasNotEnough) {
  Thread thread(SpareCore::kShared);
  thread.Run(100ms, 0);
  thread.Run(30ms, 15);
  thread.Run(1s, 1);
  EXPECT_FALSE(thread.crowding.AllowsPolling());
  EXPECT_TRUE(thread.crowding.LeavesSpareCore());
  thread.Run(30ms, 15);
  EXPECT_FALSE(thread.crowding.LeavesSpareCore());
}

TEST(Crowding, TakesThemBackOneAtATime) {
  Thread thread(SpareCore::kShared);
  thread.Run(1s, 15);
  thread.Run(9s, 0);
  EXPECT_FALSE(thread.crowding.LeavesSpareCore());
  thread.Run(2s, 0);
  EXPECT_TRUE(thread.crowding.LeavesSpareCore());
  EXPECT_FALSE(thread.crowding.AllowsPolling());
  thread.Run(10s, 0);
  EXPECT_TRUE(thread.crowding.AllowsPolling());
}

TEST(Crowding, NeitherTakesAReservedCoreNorFindsOneWhereThereIsNone) {
  Thread pinned(SpareCore::kReserved);
  pinned.Run(1s, 50);
  EXPECT_FALSE(pinned.crowding.AllowsPolling());
  EXPECT_TRUE(pinned.crowding.LeavesSpareCore());

  Thread alone(SpareCore::kNone);
  alone.Run(1min, 0);
  EXPECT_FALSE(alone.crowding.LeavesSpareCore());
}

}  // namespace
}  // namespace gimbal
