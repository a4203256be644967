#include "gateway/pauses.h"

#include <gtest/gtest.h>

namespace gimbal::gateway {
namespace {

TEST(Pauses, InputThatIsReadAfterOneMayBeFromItsStart) {
  Pauses pauses;
  const Instant start{1h};
  EXPECT_EQ(pauses.EarliestArrival(start), start);
  EXPECT_EQ(pauses.EarliestArrival(start + 1s), start + 1s);
  pauses.NoteRunning(start + 30s);
  EXPECT_EQ(pauses.EarliestArrival(start + 30s + 10ms), start + 1s);
  // It is paused again before it has caught up.
  EXPECT_EQ(pauses.EarliestArrival(start + 35s), start + 1s);
  EXPECT_EQ(pauses.EarliestArrival(start + 36s), start + 36s);
}

TEST(Backlog, BatchesThatEachWaitALittleDoNotGrowOld) {
  Pauses pauses;
  Backlog backlog;
  for (Instant now{1h}; now < Instant{1h} + 30s; now += 100ms) {
    EXPECT_GE(backlog.EarliestArrival(pauses, now), now - 2s);
    backlog.NoteInputWaits();
    EXPECT_GE(backlog.EarliestArrival(pauses, now + 90ms), now - 2s);
    backlog.NoteEmpty(now + 95ms);
  }
}

TEST(Backlog, InputThatNeverRunsOutIsAsOldAsItsFirstWait) {
  Pauses pauses;
  Backlog backlog;
  const Instant began{1h};
  for (Instant now = began; now < began + 30s; now += 100ms) {
    EXPECT_EQ(backlog.EarliestArrival(pauses, now), began);
    backlog.NoteInputWaits();
  }
}

TEST(InputDates, OnlyWhatFollowsTheSecondEmptySocketIsNewerThanTheFirst) {
  InputDates dates;
  const Instant began{1h};
  dates.NoteEmpty(began, 100);
  dates.NoteEmpty(began + 500ms, 200);
  dates.NoteEmpty(began + 1s, 300);
  dates.NoteEmpty(began + 2s, 400);
  dates.Advance(299);
  EXPECT_EQ(dates.sent_after(), Instant::min());
  dates.Advance(300);
  EXPECT_EQ(dates.sent_after(), began);
  dates.Advance(400);
  EXPECT_EQ(dates.sent_after(), began + 1s);
}

TEST(InputDates, ASocketThatWasLeftUnreadInBetweenProvesNothing) {
  InputDates dates;
  const Instant began{1h};
  dates.NoteEmpty(began, 100);
  dates.NoteHeldBack();
  dates.NoteEmpty(began + 5s, 200);
  dates.Advance(1000);
  EXPECT_EQ(dates.sent_after(), Instant::min());
}

}  // namespace
}  // namespace gimbal::gateway
