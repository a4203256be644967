#include "scheduler/scheduler.h"

#include <gtest/gtest.h>

#include <deque>

namespace gimbal {
namespace {

// A thread whose turns and slices take just as long as a test says.
class Thread : public Clock {
 public:
  explicit Thread(BusyPoll busy_poll = BusyPoll::kAuto) : scheduler(*this, busy_poll) {}

  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 0; }

  struct Work {
    bool pending = true;
    bool urgent = false;
    Duration time{};
  };

  Work& AddTask(int shares, Duration slice, bool is_bulk = false) {
    Work& work = tasks_.emplace_back();
    scheduler.Add({.shares = shares,
                   .has_work = [&work] { return work.pending; },
                   .run_slice =
                       [&work, slice, this] {
                         work.time += slice;
                         now_ += slice;
                       },
                   .is_urgent = [&work] { return work.urgent; },
                   .is_bulk = [is_bulk] { return is_bulk; }});
    return work;
  }

  // Returns whether the turn gathered its output.
  bool BusyTurn(Duration length, bool serves = true) {
    scheduler.BeginTurn(now_);
    const bool gathered = scheduler.GathersOutput();
    now_ += length;
    scheduler.EndForeground(now_, serves);
    scheduler.RunBackground();
    if (scheduler.WantsCpuWait()) scheduler.NoteCpuWait(cpu_wait);
    return gathered;
  }

  void IdleTurn(Duration after = 1us) {
    now_ += after;
    scheduler.BeginTurn(std::nullopt);
    EXPECT_FALSE(scheduler.GathersOutput());
    scheduler.EndForeground(now_, false);
    scheduler.RunBackground();
  }

  void Serve(Duration length, int percent_waiting_for_cpu) {
    for (const Instant end = now_ + length; now_ < end;) {
      cpu_wait += Duration(10us) * percent_waiting_for_cpu;
      IdleTurn(900us);
      BusyTurn(100us);
    }
  }

 private:
  Instant now_ = Instant{} + 1h;
  std::deque<Work> tasks_;

 public:
  Scheduler scheduler;
  Duration cpu_wait{};
};

TEST(Scheduler, IsBusyWithRequestsOnlyWhileTheyKeepComingAndTakeTime) {
  Thread thread;
  thread.Serve(1s, 0);
  EXPECT_FALSE(thread.scheduler.IsBusyWithRequests());
  for (int turn = 0; turn < 1000; ++turn) {
    thread.IdleTurn(750us);
    thread.BusyTurn(250us);
  }
  EXPECT_TRUE(thread.scheduler.IsBusyWithRequests());
  thread.BusyTurn(50ms, /*serves=*/false);
  EXPECT_FALSE(thread.scheduler.IsBusyWithRequests());
}

TEST(Scheduler, BackgroundWorkWaitsForAnIdleTurn) {
  Thread thread;
  const auto& work = thread.AddTask(1, 20us);
  for (int i = 0; i < 30; ++i) thread.BusyTurn(100us);
  EXPECT_EQ(work.time, 0us);
  thread.IdleTurn();
  EXPECT_EQ(work.time, 20us);
}

TEST(Scheduler, AShardThatIsNeverIdleStillGivesTheBackgroundAShare) {
  Thread thread;
  const auto& work = thread.AddTask(1, 20us);
  for (int i = 0; i < 10'000; ++i) thread.BusyTurn(100us);
  EXPECT_NEAR(Seconds(work.time), 1.0 / 16, 0.005);
}

// Of a second in which requests take that many microseconds of every hundred.
double BulkTimeAt(int percent_busy, bool is_pressed = false) {
  Thread thread;
  const auto& bulk = thread.AddTask(1, 10us, /*is_bulk=*/true);
  thread.scheduler.SetBulkPressed(is_pressed);
  for (const Instant end = thread.Now() + 1s; thread.Now() < end;) {
    const Instant next = thread.Now() + 100us;
    if (percent_busy > 0) thread.BusyTurn(1us * percent_busy);
    while (thread.Now() < next) thread.IdleTurn(100ns);
  }
  return Seconds(bulk.time);
}

TEST(Scheduler, BulkDataGetsLessOfTheSpareTimeAsThatShrinks) {
  EXPECT_GT(BulkTimeAt(0), 0.95);
  EXPECT_NEAR(BulkTimeAt(30), 0.49, 0.04);
  EXPECT_NEAR(BulkTimeAt(60), 0.16, 0.04);
  EXPECT_NEAR(BulkTimeAt(90), 1.0 / 32, 0.002);
}

TEST(Scheduler, BulkDataNeverStopsAndALastCopyGetsMore) {
  EXPECT_NEAR(BulkTimeAt(100), 1.0 / 32, 0.004);
  EXPECT_GT(BulkTimeAt(100, /*is_pressed=*/true), 1.0 / 18);
  EXPECT_GT(BulkTimeAt(85, /*is_pressed=*/true), 1.0 / 9);
  EXPECT_GT(BulkTimeAt(60, /*is_pressed=*/true), 0.35);
}

TEST(Scheduler, TimeInWhichOthersHaveTheCpuIsNotSpare) {
  for (const BusyPoll busy_poll : {BusyPoll::kAuto, BusyPoll::kOff}) {
    Thread thread(busy_poll);
    thread.Serve(200ms, 20);
    EXPECT_NEAR(thread.scheduler.BulkShare(), 0.09, 0.02);
    thread.Serve(50ms, 30);
    EXPECT_EQ(thread.scheduler.BulkShare(), 1.0 / 32);
    thread.scheduler.SetBulkPressed(true);
    EXPECT_GT(thread.scheduler.BulkShare(), 0.4);
    thread.scheduler.SetBulkPressed(false);
    thread.IdleTurn(100ms);
    EXPECT_GT(thread.scheduler.BulkShare(), 0.2);
  }
}

TEST(Scheduler, AShardIsCrowdedOnlyWhileItWaitsForItsCpuWithoutPolling) {
  Thread thread;
  thread.Serve(20ms, 20);
  EXPECT_TRUE(thread.scheduler.IsCpuContended());
  thread.Serve(100ms, 0);
  EXPECT_FALSE(thread.scheduler.IsCrowded());
  const double share = thread.scheduler.BulkShare();
  thread.Serve(20ms, 20);
  EXPECT_TRUE(thread.scheduler.IsCrowded());
  EXPECT_LT(thread.scheduler.BulkShare(), share / 3);
  thread.Serve(3s, 0);
  EXPECT_FALSE(thread.scheduler.IsCrowded());
}

TEST(Scheduler, AShardSleepsUntilBulkWorkMayGoOn) {
  Thread thread(BusyPoll::kOff);
  const auto& bulk = thread.AddTask(1, 400us, /*is_bulk=*/true);
  thread.BusyTurn(2ms);
  thread.IdleTurn();
  EXPECT_EQ(bulk.time, 400us);
  EXPECT_FALSE(thread.scheduler.StaysAwake());
  thread.IdleTurn(thread.scheduler.NextDeadline() - thread.Now());
  EXPECT_EQ(bulk.time, 800us);
}

TEST(Scheduler, UrgentWorkRunsInEveryTurnAndBringsNoOtherWorkWithIt) {
  Thread thread;
  const auto& ordinary = thread.AddTask(8, 20us);
  auto& urgent = thread.AddTask(1, 20us);
  urgent.urgent = true;
  for (int i = 0; i < 10; ++i) thread.BusyTurn(100us);
  EXPECT_EQ(urgent.time, 200us);
  EXPECT_EQ(ordinary.time, 0us);
}

TEST(Scheduler, TasksDivideTheTimeByTheirSharesWhateverTheirSlices) {
  Thread thread;
  const auto& small = thread.AddTask(1, 60us);
  const auto& large = thread.AddTask(3, 10us);
  for (int i = 0; i < 10'000; ++i) thread.IdleTurn();
  EXPECT_NEAR(Seconds(large.time) / Seconds(small.time), 3, 0.05);
}

TEST(Scheduler, ATaskSavesUpNoTimeWhileItHasNoWork) {
  Thread thread;
  auto& steady = thread.AddTask(1, 20us);
  auto& late = thread.AddTask(1, 20us);
  late.pending = false;
  for (int i = 0; i < 1000; ++i) thread.IdleTurn();
  late.pending = true;
  steady.time = {};
  for (int i = 0; i < 10; ++i) thread.IdleTurn();
  EXPECT_GE(steady.time, 80us);
}

TEST(Scheduler, TheLinksTickGrowsWithALastingLoad) {
  Thread thread;
  const auto tick_at = [&](Duration busy, int turns) {
    for (int i = 0; i < turns; ++i) {
      thread.IdleTurn(100us - busy);
      thread.BusyTurn(busy);
    }
    return thread.scheduler.LinkTick();
  };
  EXPECT_EQ(tick_at(90us, 50), 0us) << "a burst of 5 ms";
  EXPECT_EQ(tick_at(10us, 5000), 0us);
  EXPECT_EQ(tick_at(60us, 5000), 0us) << "there is time to spare";
  const Duration moderate = tick_at(80us, 5000);
  const Duration longest = tick_at(95us, 5000);
  EXPECT_GT(moderate, 0us);
  EXPECT_GT(longest, moderate);
  EXPECT_LT(2 * longest, 2ms);
}

TEST(Scheduler, GathersOutputOnlyUnderHighLoad) {
  Thread thread;
  const auto gathers_at = [&](Duration busy, Duration idle) {
    bool gathered = false;
    for (int i = 0; i < 200; ++i) {
      thread.IdleTurn(idle);
      gathered = thread.BusyTurn(busy);
    }
    return gathered;
  };
  EXPECT_FALSE(gathers_at(50us, 50us));
  EXPECT_NEAR(thread.scheduler.load(), 0.5, 0.03);
  EXPECT_TRUE(gathers_at(80us, 20us));
  thread.IdleTurn(1s);
  EXPECT_FALSE(thread.BusyTurn(100us));
}

TEST(Scheduler, PollsForAWhileAfterARequestAndForNothingElse) {
  Thread thread;
  thread.BusyTurn(10us, false);
  EXPECT_FALSE(thread.scheduler.StaysAwake());
  thread.BusyTurn(10us);
  thread.IdleTurn(1ms);
  EXPECT_TRUE(thread.scheduler.StaysAwake());
  thread.IdleTurn(10ms);
  EXPECT_FALSE(thread.scheduler.StaysAwake());
}

TEST(Scheduler, TheOperatorsChoiceOfPollingIsFinal) {
  Thread off(BusyPoll::kOff);
  off.BusyTurn(10us);
  EXPECT_FALSE(off.scheduler.StaysAwake());
  Thread on(BusyPoll::kOn);
  on.Serve(1s, 50);
  on.IdleTurn(1s);
  EXPECT_TRUE(on.scheduler.StaysAwake());
}

TEST(Scheduler, GoesOnPollingThroughShortWaitsForTheCpuAndSingleLongOnes) {
  Thread thread;
  for (int i = 0; i < 100; ++i) {
    thread.Serve(100ms, 1);
    thread.cpu_wait += 20ms;
    EXPECT_TRUE(thread.scheduler.IsPolling());
  }
}

TEST(Scheduler, StopsPollingOnAContendedCpuAndTriesAgainLater) {
  Thread thread;
  thread.Serve(100ms, 0);
  thread.Serve(30ms, 15);
  thread.Serve(9s, 0);
  EXPECT_FALSE(thread.scheduler.IsPolling());
  thread.Serve(2s, 0);
  EXPECT_TRUE(thread.scheduler.IsPolling());
}

}  // namespace
}  // namespace gimbal
