#include "io/loop/event_loop.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>
#include <list>
#include <thread>

#include "io/loop/alarm.h"

namespace gimbal {
namespace {

// A descriptor that is always readable.
class Busy final : public Watcher {
 public:
  Busy(EventLoop& loop, Priority priority, std::function<void()> action)
      : loop_(loop), action_(std::move(action)) {
    loop_.Watch(fd_.get(), *this, {.read = true}, priority);
  }
  ~Busy() override { loop_.Forget(fd_.get()); }

  void OnReady(Readiness /*ready*/) override {
    ++runs;
    action_();
  }

  int runs = 0;

 private:
  EventLoop& loop_;
  Descriptor fd_{eventfd(1, 0)};
  std::function<void()> action_;
};

TEST(AlarmTest, RingsOnceAndNotBeforeItsLatestSetting) {
  EventLoop loop;
  Alarm alarm(loop);
  alarm.Set(loop.Now());
  const Instant at = loop.Now() + 5ms;
  alarm.Set(at);
  pollfd ready{.fd = loop.fd(), .events = POLLIN};
  ASSERT_EQ(poll(&ready, 1, 30'000), 1);
  EXPECT_GE(loop.Now(), at);
  EXPECT_FALSE(loop.Poll(Instant{})) << "it is no input";
  EXPECT_EQ(poll(&ready, 1, 0), 0);
}

TEST(EventLoopTest, BackgroundDescriptorsAreServedButLeaveItIdle) {
  EventLoop loop;
  const Busy background(loop, Priority::kBackground, [] {});
  EXPECT_FALSE(loop.Poll(Instant{}));
  EXPECT_EQ(background.runs, 1);
  const Busy request(loop, Priority::kOrdinary, [] {});
  EXPECT_TRUE(loop.Poll(Instant{}));
}

TEST(EventLoopTest, AMutedSocketTellsOnlyOfAHangUp) {
  struct Listener final : Watcher {
    void OnReady(Readiness ready) override { heard = ready; }
    Readiness heard;
  } listener;
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const Descriptor near(ends[0]);
  const Descriptor far(ends[1]);
  EventLoop loop;
  loop.Watch(near.get(), listener, {.read = true});
  loop.Mute(near.get(), true);
  ASSERT_EQ(send(far.get(), "x", 1, 0), 1);
  EXPECT_FALSE(loop.Poll(Instant{}));
  shutdown(far.get(), SHUT_WR);
  loop.Poll(Instant{});
  EXPECT_EQ(listener.heard, Readiness{.hung_up = true});
  loop.Mute(near.get(), false);
  loop.Poll(Instant{});
  EXPECT_EQ(listener.heard, Readiness{.read = true});
}

TEST(EventLoopTest, SleepsUntilTheDeadline) {
  EventLoop loop;
  const Instant deadline = loop.Now() + 300us;
  loop.Poll(deadline);
  EXPECT_GE(loop.Now(), deadline);
}

TEST(EventLoopTest, RunsTasksFromOtherThreads) {
  EventLoop loop;
  std::thread::id ran_on;
  const std::jthread other([&] { loop.Post([&] { ran_on = std::this_thread::get_id(); }); });
  while (ran_on == std::thread::id()) loop.Poll(Instant::max());
  EXPECT_EQ(ran_on, std::this_thread::get_id());
}

TEST(EventLoopTest, UnderOverloadUrgentWatchersRunEveryTurnAndOthersTakeTurns) {
  constexpr int kTurns = 20;
  EventLoop loop;
  std::list<Busy> slow;
  for (int i = 0; i < kTurns; ++i) {
    slow.emplace_back(loop, Priority::kOrdinary, [] { std::this_thread::sleep_for(1ms); });
  }
  const Busy urgent(loop, Priority::kUrgent, [] {});

  for (int turn = 0; turn < kTurns; ++turn) loop.Poll(Instant{});

  EXPECT_EQ(urgent.runs, kTurns);
  for (const Busy& watcher : slow) EXPECT_EQ(watcher.runs, 1);
}

TEST(EventLoopTest, AnEventDoesNotReachTheNextHolderOfItsDescriptor) {
  EventLoop loop;
  std::optional<Busy> second;
  const Busy first(loop, Priority::kUrgent,
                   [&] { second.emplace(loop, Priority::kOrdinary, [] {}); });
  second.emplace(loop, Priority::kOrdinary, [] {});
  loop.Poll(Instant{});
  EXPECT_EQ(second->runs, 0);
}

}  // namespace
}  // namespace gimbal
