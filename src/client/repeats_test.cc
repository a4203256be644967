// No attempt at a write may run as a new one.

#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>

#include "base/once.h"
#include "client/client_testing.h"
#include "client/link/cluster_time.h"
#include "client/link/server_clock.h"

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

WallMs DateIn(const std::string& command) {
  return std::stoll(command.substr(command.find('@') + 1));
}

std::string Refusal(std::string_view why, WallMs date) {
  return fmt::format("-{}{}\r\n", why, date);
}

TEST_F(ClientTest, ANameIsDatedByTheServersClocks) {
  SetMembers({0});
  shards_[0].usual = ":5\r\n";
  Connect();
  const WallMs before = shards_[0].ClusterTime();
  Set();
  EXPECT_GE(DateIn(shards_[0].received.at(0)), before - once::kTimeErrorMax / 1ms);
  EXPECT_LE(DateIn(shards_[0].received.at(0)), shards_[0].ClusterTime());
}

TEST_F(ClientTest, ANameGetsAnotherDateOnlyIfNoAttemptMayHaveRun) {
  SetMembers({0});
  shards_[0].usual = ":5\r\n";
  Connect();
  shards_[0].script = {Refusal(once::kTooOld, 77), Refusal(once::kTooNew, 88)};
  EXPECT_EQ(Set().version, 5);
  EXPECT_THAT(std::exchange(shards_[0].received, {}),
              ElementsAre(testing::_, testing::EndsWith(" 18400000000000000001@77"),
                          testing::EndsWith(" 18400000000000000001@88")));

  for (const std::string_view why : {once::kTooOld, once::kTooNew}) {
    shards_[0].script = {std::string(FakeShard::kHangUp), Refusal(why, 77)};
    EXPECT_EQ(Set().outcome, Outcome::kUncertain);
  }
  // The caller may have made an attempt of its own.
  shards_[0].script = {Refusal(once::kTooOld, 77)};
  EXPECT_EQ(Await(client_->Call({"ONCE", "7", "1", "0", "INCR", "k"}, Keep())).outcome,
            Outcome::kUncertain);
  EXPECT_THAT(shards_[0].received, testing::SizeIs(5));
}

TEST_F(ClientTest, AServerWhoseClockHasStoodStillIsToldBeforeTheNextRead) {
  SetMembers({0});
  Connect();
  Get();
  *shards_[0].clock_ahead -= 1s;
  seconds_suspended += 1;
  Get();
  seconds_suspended += 1;
  Get();
  EXPECT_THAT(shards_[0].received,
              ElementsAre("GET k", FakeShard::kClockIsBehind, "GET k", "GET k"));
}

TEST(ClusterTime, CountsTheTimeThatTheClientHasMissed) {
  const Instant start{1h};
  ClusterTime time(/*own=*/5, start);
  time.Note(1'000'000, start, start);
  // This reply lay unread for ten seconds.
  time.Note(1'001'000, start + 1s, start + 11s);
  EXPECT_EQ(time.At(start + 11s), 1'011'000);
  EXPECT_EQ(time.missed(), 0s);
  time.Note(1'097'000, start + 12s, start + 12s);
  EXPECT_EQ(time.missed(), 85s);
  // The servers' clocks have been set back.
  time.Note(13'000, start + 13s, start + 13s);
  EXPECT_EQ(time.At(start + 14s), 14'000);
  EXPECT_EQ(time.missed(), 85s);
}

// Shard 0 takes a write and dies, and the client is then frozen with its clock.
class FrozenClientTest : public ClientTest {
 protected:
  // The servers can tell that the repeat is old, whatever the client knows of the new owner.
  void ExpectTheSameNameAt(int owner, std::initializer_list<std::string_view> command) {
    SetMembers({0, 1, 2});
    Connect();
    shards_[0].script = {std::string(FakeShard::kHold)};
    ASSERT_TRUE(client_->Call(command, Keep()));
    RunUntil([&] { return shards_[0].script.empty(); });
    shards_[0].Kill();
    for (FakeShard& shard : shards_) shard.wall_ahead += 85s;
    shards_[owner].clock_ahead = 1h;
    shards_[owner].DropConnections();
    shards_[owner].script = {Refusal(once::kTooOld, shards_[owner].ClusterTime())};
    SetMembers({owner, 2});
    EXPECT_EQ(Await(true).outcome, Outcome::kUncertain);
    EXPECT_THAT(shards_[0].received, ElementsAre(testing::HasSubstr("@")));
    std::erase(shards_[owner].received, FakeShard::kClockIsBehind);
    EXPECT_EQ(shards_[owner].received, shards_[0].received);
    EXPECT_GT(client_->time_missed(), 80s);
  }
};

TEST_F(FrozenClientTest, ARepeatAtANewServerKeepsItsDate) { ExpectTheSameNameAt(3, {"INCR", "k"}); }

TEST_F(FrozenClientTest, ARepeatAtAServerThatHasRebootedKeepsItsDate) {
  ExpectTheSameNameAt(1, {"INCR", "k"});
}

TEST_F(FrozenClientTest, ARepeatUnderTheCallersNameKeepsItsDate) {
  ExpectTheSameNameAt(3, {"ONCE", "7", "1", "0", "INCR", "k"});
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

TEST_F(ClientTest, NoWriteLeavesWithoutADeadline) {
  SetMembers({1});
  shards_[1].clock_ahead.reset();
  Connect();
  EXPECT_EQ(Set().error, "NOPERM");
  EXPECT_THAT(shards_[1].received, testing::IsEmpty());
}

TEST_F(ClientTest, AWriteThatEndsWhileItWaitsForTheClockIsNeverSent) {
  SetMembers({1});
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
  EXPECT_LE(DateIn(shards_[0].received.at(0)),
            shards_[0].ClusterTime() - once::kRepeatWindow / 1ms);
  Await(client_->Call({"SETV", "once", "once"}, Keep()));
  Await(client_->Call({"ONCE", "7", "5@9", "0", "SETV", "k", "v", "ONCE", "7", "6"}, Keep()));
  EXPECT_THAT(shards_[0].received,
              ElementsAre(MatchesRegex("ONCE 7 1@[0-9]+ 0 INCR k"),
                          MatchesRegex("SETV k v NX ONCE 7 2@[0-9]+"),
                          MatchesRegex("delv k once 7 3@[0-9]+"),
                          MatchesRegex("ONCE .* TRANSACT .* ONCE 7 4@[0-9]+"),
                          MatchesRegex("ONCE .* once once"),
                          MatchesRegex("ONCE 7 5@9 0 SETV k v ONCE 7 6@[0-9]+")));
}

TEST_F(ClientTest, AWriteWhoseNameFindsNoRoomGoesWithoutIt) {
  SetMembers({0});
  Connect();
  const std::string oom = "-OOM x\r\n";
  shards_[0].script = {oom, "-TRYAGAIN 1 x\r\n", ":1\r\n", oom, ":9\r\n", oom, oom, oom, ":4\r\n",
                       oom};
  EXPECT_EQ(Await(client_->Call({"DEL", "k"}, Keep())).outcome, Outcome::kOk);
  EXPECT_EQ(Await(client_->Delete("k", Keep(), {.if_version = 3})).version, 9);
  EXPECT_EQ(Await(client_->Call({"INCR", "k"}, Keep())).outcome, Outcome::kRefused);
  EXPECT_EQ(Set({.expiry = 5ms}).version, 4);
  EXPECT_EQ(Await(client_->Call({"ONCE", "7", "1", "0", "DEL", "k"}, Keep())).outcome,
            Outcome::kRefused);
  EXPECT_THAT(
      shards_[0].received,
      ElementsAre(MatchesRegex("ONCE .* DEL k"), "DEL k", "DEL k",
                  MatchesRegex("DELV k IFVERSION 3 ONCE .*"), "DELV k IFVERSION 3",
                  MatchesRegex("ONCE .* INCR k"), "INCR k", MatchesRegex("SETV k v PX 5 ONCE .*"),
                  "SETV k v PX 5", MatchesRegex("ONCE 7 1@[0-9]+ 0 DEL k")));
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

TEST_F(ClientTest, ACallbackThatThrowsCostsNoOtherRequestItsReply) {
  SetStockOwner(0);
  Connect({.policy = Policy::kStock, .timeout = 30s});
  shards_[0].script = {"$1\r\na\r\n", "$1\r\nb\r\n", "$1\r\nc\r\n"};
  std::string second;
  ASSERT_TRUE(client_->Get("a", [](const Result&) { throw std::range_error("a"); }));
  ASSERT_TRUE(client_->Get("b", [&](const Result& result) { second = result.value; }));
  EXPECT_THROW(RunUntil([] { return false; }), std::range_error);
  EXPECT_EQ(Get("c"), "c");
  EXPECT_EQ(second, "b");
}

// The child may have sent it.
TEST_F(ClientTest, AWriteThatWasUnsentAtAForkIsUncertainInTheParent) {
  client_.emplace(Options{.seeds = {shards_[0].address()}, .timeout = 20ms});
  shards_[0].paused = true;
  EXPECT_EQ(Set().outcome, Outcome::kTimedOut);
  const bool accepted = client_->Set("k", "v", Keep());
  const pid_t child = fork();
  if (child == 0) _exit(0);
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
  EXPECT_EQ(Await(accepted).outcome, Outcome::kUncertain);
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
