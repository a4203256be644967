// No attempt at a write may run as a new one.

#include <gtest/gtest-spi.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>

#include "client/client_testing.h"
#include "client/net/lost_time.h"
#include "client/net/server_clock.h"

namespace {

std::atomic<int> seconds_suspended = 0;

}  // namespace

// Stands in for libc's. CLOCK_MONOTONIC, unlike this one, stands still while a machine is
// suspended.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_BOOTTIME) time->tv_sec += seconds_suspended;
  return result;
}

namespace gimbal::client {
namespace {

using testing::ElementsAre;
using testing::MatchesRegex;

TEST_F(ClientTest, EveryAttemptAtAWriteHasADeadlineOnItsServersClock) {
  SetMembers({0, 1, 2});
  shards_[1].clock_ahead = 5h;
  Connect();
  shards_[0].script = {std::string(FakeShard::kHangUp), Redirect("MOVED", 1)};
  shards_[1].usual = ":5\r\n";
  const Instant began = Reactor::Now();
  const bool accepted = client_->Set("k", "v", Keep());
  const Instant submitted = Reactor::Now();
  EXPECT_EQ(Await(accepted).version, 5);
  const auto in_time = testing::AllOf(testing::Gt(began), testing::Le(submitted + 32s));
  EXPECT_THAT(shards_[0].deadlines, ElementsAre(in_time, in_time));
  EXPECT_THAT(shards_[1].deadlines, ElementsAre(in_time));
}

// The kernel would give the connection up after 10 s.
TEST_F(ClientTest, AWriteOnAConnectionThatLosesEverythingIsRepeatedOnANewOne) {
  SetMembers({0});
  shards_[0].usual = ":5\r\n";
  Connect({.timeout = 9s});
  EXPECT_EQ(Set().version, 5);
  shards_[0].SilenceConnections();
  EXPECT_EQ(Set().version, 5);
}

TEST_F(ClientTest, ARepeatIsOutOfTimeIfTheClientsClockHasStoodStill) {
  SetMembers({0});
  shards_[0].usual = ":5\r\n";
  Connect();
  Set();
  *shards_[0].clock_ahead += 85s;
  shards_[0].script = {std::string(FakeShard::kHangUp)};
  const Instant began = Reactor::Now();
  Set();
  EXPECT_LT(shards_[0].deadlines.back(), began);

  Set();
  EXPECT_GT(shards_[0].deadlines.back(), began);
}

class LostReplyTest : public ClientTest {
 protected:
  // The client reads the clocks of shards 0 to 2, since a write is passed from one to the next.
  LostReplyTest() {
    SetMembers({0, 1, 2});
    Connect();
    for (FakeShard& shard : shards_) shard.usual = ":5\r\n";
    for (const int from : {0, 1}) shards_[from].script = {Redirect("MOVED", from + 1)};
    Set();
  }

  // Shard 0 takes a write and dies.
  void LoseAReply() {
    shards_[0].script = {std::string(FakeShard::kHold)};
    began_ = Reactor::Now();
    ASSERT_TRUE(client_->Set("k", "v", Keep()));
    RunUntil([&] { return shards_[0].script.empty(); });
    shards_[0].Kill();
  }

  void Freeze() {
    for (FakeShard& shard : shards_) *shard.clock_ahead += 85s;
  }

  bool IsRepeatedInTimeAt(int owner) {
    shards_[owner].received.clear();
    shards_[owner].deadlines.clear();
    SetMembers({owner, 2});
    Await(true);
    return std::ranges::any_of(shards_[owner].deadlines, [&](Instant at) { return at > began_; });
  }

  Instant began_;
};

TEST_F(LostReplyTest, AFrozenClientRepeatsNothingAtANewServer) {
  LoseAReply();
  Freeze();
  EXPECT_FALSE(IsRepeatedInTimeAt(3));
}

TEST_F(LostReplyTest, AFrozenClientRepeatsNothingAtAServerThatHasRebooted) {
  LoseAReply();
  Freeze();
  shards_[1].clock_ahead = 1h;
  shards_[1].DropConnections();
  EXPECT_FALSE(IsRepeatedInTimeAt(1));
}

TEST_F(LostReplyTest, AnyOtherClientRepeatsAtANewServerAfterTwoCrashes) {
  LoseAReply();
  shards_[1].Kill();
  EXPECT_TRUE(IsRepeatedInTimeAt(3));
}

TEST_F(LostReplyTest, TheClocksAreReadAgainWhileNothingIsWritten) {
  for (FakeShard& shard : shards_) shard.clock_readings = 0;
  seconds_suspended += 36'000;
  RunUntil([&] { return shards_[1].clock_readings > 0 && shards_[2].clock_readings > 0; });
}

// A known issue, so this is expected to fail: the client has not been polled for hours.
TEST_F(LostReplyTest, AFrozenClientWithoutWitnessesRepeatsNothingAtANewServer) {
  seconds_suspended += 36'000;
  LoseAReply();
  // All that it knows reboot during the freeze, so no clock is seen to leap.
  for (const int rebooted : {1, 2}) shards_[rebooted].clock_ahead = 1h;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(IsRepeatedInTimeAt(3)), "");
}

TEST(LostTime, NeedsAWitnessThatWasReadBeforeTheWriteAndAfterTheNewServer) {
  using enum LostTime::Verdict;
  const Instant start{1h};
  LostTime lost;
  const auto note = [&](uint32_t server, Duration shown, Duration at) {
    lost.Note(server, shown / 1ms, start + at, start + at + 1ms);
  };
  for (const uint32_t server : {0, 0, 1}) note(server, 9h, 0s);
  EXPECT_FALSE(lost.HasWitnesses(start + 1s));
  note(2, 9h, 0s);
  EXPECT_TRUE(lost.HasWitnesses(start + 1s));
  EXPECT_FALSE(lost.HasWitnesses(start + 3min));

  note(1, 9h + 2s, 2s);
  note(3, 5h, 3s);
  EXPECT_EQ(lost.Since(start + 1s, 1), kNone);
  EXPECT_EQ(lost.Since(start + 1s, 3), kUnknown);
  // One that has rebooted is no witness.
  note(2, 10s, 4s);
  EXPECT_EQ(lost.Since(start + 1s, 3), kUnknown);
  note(1, 9h + 5s, 5s);
  EXPECT_EQ(lost.Since(start + 1s, 3), kNone);
  // Nor is one whose readings are so far apart that drift could hide a minute.
  note(1, 10h + 1min, 1h);
  EXPECT_EQ(lost.Since(start + 59min, 1), kUnknown);
  note(1, 10h + 2min, 1h + 1s);
  EXPECT_EQ(lost.Since(start + 59min, 1), kSome);
}

TEST_F(ClientTest, AStampIsNotHeldToTheDeadlineOfAnEarlierWrite) {
  SetMembers({0});
  shards_[0].usual = ":5\r\n";
  Connect();
  Set();
  seconds_suspended += 3600;
  const Instant began = Reactor::Now();
  Await(client_->Stamp("k", Keep()));
  ASSERT_THAT(shards_[0].received, testing::Contains(testing::StartsWith("STAMP")));
  EXPECT_GT(shards_[0].deadlines.back(), began);
}

TEST_F(ClientTest, AnOlderServerGetsWritesWithoutADeadlineButNoneThatHasEnded) {
  SetMembers({1});
  shards_[1].clock_ahead.reset();
  shards_[1].paused = true;
  shards_[1].usual = ":5\r\n";
  Connect();
  const std::array<std::string_view, 2> words{"INCR", "n"};
  EXPECT_NE(Await(client_->Call(words, Keep(), 10ms)).outcome, Outcome::kOk);
  shards_[1].paused = false;
  EXPECT_EQ(Set().version, 5);
  EXPECT_THAT(shards_[1].received, ElementsAre(testing::StartsWith("SETV")));
}

TEST_F(ClientTest, ACallersOwnNameGetsNoSecondOneAndLittleTime) {
  SetMembers({0});
  Connect();
  Await(client_->Call({"ONCE", "7", "1", "0", "INCR", "k"}, Keep()));
  Await(client_->Call({"SETV", "k", "v", "NX", "ONCE", "7", "2"}, Keep()));
  Await(client_->Call({"delv", "k", "once", "7", "3"}, Keep()));
  Await(client_->Execute(Transaction().Add({"GET", "k"}).Add({"DELV", "k", "ONCE", "7", "4"}),
                         Keep()));
  EXPECT_THAT(shards_[0].deadlines, testing::Each(testing::Le(Reactor::Now() + 10s)));
  Await(client_->Call({"SETV", "once", "once"}, Keep()));
  EXPECT_THAT(shards_[0].received,
              ElementsAre("ONCE 7 1 0 INCR k", "SETV k v NX ONCE 7 2", "delv k once 7 3",
                          MatchesRegex("ONCE .* TRANSACT .*"), MatchesRegex("ONCE .* once once")));
}

TEST_F(ClientTest, ADeletionWhoseNameFindsNoRoomGoesWithoutIt) {
  SetMembers({0});
  Connect();
  const std::string oom = "-OOM x\r\n";
  shards_[0].script = {oom, "-TRYAGAIN 1 x\r\n", ":1\r\n", oom, ":9\r\n", oom, oom};
  EXPECT_EQ(Await(client_->Call({"DEL", "k"}, Keep())).outcome, Outcome::kOk);
  EXPECT_EQ(Await(client_->Delete("k", Keep(), {.if_version = 3})).version, 9);
  EXPECT_EQ(Await(client_->Call({"INCR", "k"}, Keep())).outcome, Outcome::kRefused);
  EXPECT_EQ(Await(client_->Call({"ONCE", "7", "1", "0", "DEL", "k"}, Keep())).outcome,
            Outcome::kRefused);
  EXPECT_THAT(shards_[0].received,
              ElementsAre(MatchesRegex("ONCE .* DEL k"), "DEL k", "DEL k",
                          MatchesRegex("DELV k IFVERSION 3 ONCE .*"), "DELV k IFVERSION 3",
                          MatchesRegex("ONCE .* INCR k"), "ONCE 7 1 0 DEL k"));
}

TEST_F(ClientTest, AStepOfAFlushWhoseNameFindsNoRoomGoesWithoutIt) {
  SetMembers({0});
  Connect();
  shards_[0].script = {"-OOM x\r\n", "*2\r\n:0\r\n:1\r\n"};
  EXPECT_EQ(Await(client_->Call({"SLOTFLUSH", "k", "0"}, Keep())).outcome, Outcome::kOk);
  EXPECT_THAT(shards_[0].received,
              ElementsAre(MatchesRegex("ONCE .* SLOTFLUSH k 0"), "SLOTFLUSH k 0"));
}

TEST_F(ClientTest, AFlushBeginsNoStepWhenItsTimeHasRunOut) {
  SetMembers({0});
  Connect();
  shards_[0].script = {"*2\r\n$1\r\n0\r\n*1\r\n$1\r\nk\r\n"};
  Duration left = 60s;
  const bool accepted = client_->Flush([&] { return std::exchange(left, {}); }, Keep());
  EXPECT_EQ(Await(accepted).outcome, Outcome::kUncertain);
  EXPECT_THAT(shards_[0].received, testing::Each(testing::Not(testing::HasSubstr("SLOTFLUSH"))));
}

TEST_F(ClientTest, AWriteWithoutItsNameFollowsNoAttemptThatMayHaveBeenApplied) {
  SetMembers({0, 1, 2});
  Connect();
  const std::string oom = "-OOM x\r\n";
  const std::string hang_up(FakeShard::kHangUp);
  shards_[0].script = {hang_up, oom, oom, hang_up, oom, "-UNCERTAIN x\r\n"};
  for (int i = 0; i < 3; ++i) {
    EXPECT_EQ(Await(client_->Delete("k", Keep())).outcome, Outcome::kUncertain);
  }
  EXPECT_THAT(shards_[0].received, testing::SizeIs(6));

  // Nor does it go to a new owner while the old one has not answered.
  shards_[0].script = {oom, std::string(FakeShard::kHold)};
  const bool accepted = client_->Delete("k", Keep());
  RunUntil([&] { return shards_[0].received.size() == 8; });
  SetMembers({1, 2, 3});
  const uint64_t loads = client_->counters().map_loads;
  RunUntil([&] { return client_->counters().map_loads > loads + 3; });
  shards_[0].Kill();
  EXPECT_EQ(Await(accepted).outcome, Outcome::kUncertain);
  EXPECT_THAT(shards_[1].received, testing::IsEmpty());
}

TEST_F(ClientTest, AServerThatLacksOnceGetsTheWriteWithoutIt) {
  SetMembers({0});
  Connect();
  shards_[0].script = {"-ERR unknown command 'ONCE', with args beginning with: \r\n", ":1\r\n"};
  EXPECT_EQ(Await(client_->Increment("n", 2, Keep())).outcome, Outcome::kOk);
  EXPECT_THAT(shards_[0].received, ElementsAre(MatchesRegex("ONCE .*"), "INCRBY n 2"));
}

TEST_F(ClientTest, AForkedChildHasItsOwnNamesAndConnections) {
  SetMembers({0});
  Connect();
  shards_[0].script = {":1\r\n", ":2\r\n", ":3\r\n"};
  EXPECT_EQ(Set().version, 1);
  const pid_t child = fork();
  if (child == 0) {
    uint64_t version = 0;
    if (!client_->Set("k", "v", [&](const Result& result) { version = result.version; })) _exit(1);
    while (client_->unfinished() > 0) client_->Poll(1ms);
    _exit(version == 2 ? 0 : 1);
  }
  // The parent polls too, and so would take the child's replies from a shared connection.
  int status = -1;
  RunUntil([&] { return waitpid(child, &status, WNOHANG) == child; });
  EXPECT_EQ(status, 0);
  EXPECT_EQ(Set().version, 3);
  ASSERT_THAT(shards_[0].received, testing::SizeIs(3));
  EXPECT_NE(shards_[0].received[1], shards_[0].received[2]);
}

TEST_F(ClientTest, AWriteIsNotRepeatedAfterALongSuspension) {
  SetMembers({0});
  Connect();
  shards_[0].script = {"-UNCERTAIN x\r\n", ":2\r\n"};
  const bool accepted = client_->Set("k", "v", Keep());
  RunUntil([&] { return !shards_[0].received.empty(); });
  seconds_suspended += 100;
  EXPECT_EQ(Await(accepted).outcome, Outcome::kUncertain);
  EXPECT_THAT(shards_[0].received, testing::SizeIs(1));
}

TEST(ServerClock, NeverGuessesTooHighAndKeepsItsBestReading) {
  const Instant start{1h};
  ServerClock clock;
  EXPECT_FALSE(clock.IsFresh(start));
  clock.Note(5000, start, start + 100ms);
  EXPECT_EQ(clock.ReachedBy(start + 10'100ms), 5000 + 9800);
  // This reply lay unread for ten seconds.
  clock.Note(6000, start + 1s, start + 11s);
  EXPECT_EQ(clock.ReachedBy(start + 10'100ms), 5000 + 9800);
  EXPECT_TRUE(clock.IsFresh(start + 20s));
  EXPECT_FALSE(clock.IsFresh(start + 30s));
}

}  // namespace
}  // namespace gimbal::client
