// Requests that come again, or late.

#include "shard/serving_testing.h"
#include "store/memory/copy_reservation.h"

namespace gimbal {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kNamedWrite = "ONCE 7 1 0 INCR n\r\n";

TEST_F(ServingTest, AnOutcomeIsForgottenWhenBothClocksSaySo) {
  ASSERT_EQ(Ask(kNamedWrite), ":1\r\n");
  StepWallClocks(1h);
  Idle(71500ms);
  EXPECT_EQ(Ask(kNamedWrite), ":1\r\n");
  Idle(15s);
  EXPECT_EQ(Ask(kNamedWrite), ":2\r\n");
}

TEST_F(ServingTest, APausedShardForgetsNoOutcome) {
  ASSERT_EQ(Ask(kNamedWrite), ":1\r\n");
  Idle(5s);
  Wait(1h);
  StepWallClocks(1h);
  Idle(10s);
  EXPECT_EQ(Ask(kNamedWrite), ":1\r\n");
}

TEST_F(ServingTest, AMultiplexedWriteKeepsTheDeadlineThatItFollowed) {
  const int64_t now_ms = std::stoll(Ask("GIMBAL DEADLINE\r\n").substr(1));
  const Client& client =
      Multiplex(fmt::format("GIMBAL DEADLINE {}\r\nINCR n\r\nGIMBAL DEADLINE {}\r\nINCRBY n 10\r\n",
                            now_ms - 1, now_ms + 1000));
  Turns(5);
  EXPECT_THAT(client.output, HasSubstr(":1\r\n-UNCERTAIN"));
  EXPECT_THAT(client.output, HasSubstr(":3\r\n:10\r\n"));
}

TEST_F(ServingTest, AFlushDeletesNothingAfterItsDeadline) {
  const int64_t now_ms = std::stoll(Ask("GIMBAL DEADLINE\r\n").substr(1));
  const Client& client = Connect(fmt::format("GIMBAL DEADLINE {}\r\nFLUSHALL\r\n", now_ms - 1));
  Turns(1000);
  EXPECT_THAT(client.output, HasSubstr("-UNCERTAIN"));
  EXPECT_EQ(Ask("EXISTS h\r\n"), ":1\r\n");
}

// A client that was told to try again would do so without its watch.
TEST_F(ServingTest, AWatchedExecThatWasNotRunIsNil) {
  Client& held = Connect("WATCH k\r\n");
  Client& behind = Connect("WATCH k\r\n");
  backups_acknowledge_ = false;
  // These fill the log.
  for (int i = 0; i < 40; ++i) Connect(Encode({"SET", "{k}1", std::string(kValueBytesMax, 'v')}));
  Turns(200);
  const std::string transaction = "MULTI\r\nSET k v\r\nEXEC\r\n";
  held.Send(transaction);
  behind.Send(Repeat("SET {k}2 v\r\n", 2000) + transaction);
  const Client& unwatched = Connect(transaction);
  for (int turn = 0; turn < 2000; ++turn) {
    Turns(1, 1ms);
    behind.Send("");
  }
  EXPECT_EQ(held.output, "+OK\r\n+OK\r\n+QUEUED\r\n*-1\r\n");
  EXPECT_THAT(behind.output, testing::EndsWith("timed out\r\n+OK\r\n+QUEUED\r\n*-1\r\n"));
  EXPECT_THAT(unwatched.output, testing::StartsWith("+OK\r\n+QUEUED\r\n-TRYAGAIN"));
}

TEST_F(ServingTest, AWatchThatTimesOutStopsOnlyItsOwnTransaction) {
  is_cut_off_ = true;
  Turns(100, 10ms);
  Client& same_slot = Connect("WATCH k\r\n");
  Client& next_user = Connect("WATCH k\r\n");
  Client& other_slot = Connect("WATCH k\r\n");
  Client& both_slots = Connect("WATCH n\r\n");
  Turns(300, 10ms);
  both_slots.Send("WATCH k\r\n");
  Turns(300, 10ms);
  is_cut_off_ = false;
  Turns(100, 10ms);
  same_slot.Send("MULTI\r\nINCR {k}n\r\nEXEC\r\n");
  next_user.Send("UNWATCH\r\nMULTI\r\nINCR {k}n\r\nEXEC\r\n");
  for (Client* client : {&other_slot, &both_slots}) client->Send("MULTI\r\nINCR n\r\nEXEC\r\n");
  Turns(10);
  EXPECT_EQ(next_user.output, "+OK\r\n+OK\r\n+OK\r\n+QUEUED\r\n*1\r\n:1\r\n");
  EXPECT_THAT(other_slot.output, testing::HasSubstr("-CROSSSLOT"));
  EXPECT_THAT(same_slot.output, testing::EndsWith("*-1\r\n"));
  EXPECT_THAT(both_slots.output, testing::HasSubstr("-CROSSSLOT"));
}

TEST_F(ServingTest, AWatchNoticesAFieldThatExpiresAfterItAndNoneFromBefore) {
  for (const int others : {1, 1000}) {
    std::vector<std::string> words{"HSET", "k"};
    for (int i = 0; i < others; ++i) words.insert(words.end(), {std::to_string(i), "1"});
    Ask(Encode(words));
    for (const bool expires_first : {false, true}) {
      ASSERT_EQ(Ask("HSETEX k EX 10 FIELDS 1 credits 5\r\n"), ":1\r\n");
      if (expires_first) StepWallClocks(11s);
      Client& client = Connect("WATCH k\r\nHGET k credits\r\n");
      Turns(10);
      client.Send("");
      Turns(10);
      StepWallClocks(11s);
      client.Send("MULTI\r\nEXEC\r\n");
      Turns(10);
      EXPECT_EQ(client.output,
                expires_first ? "+OK\r\n$-1\r\n+OK\r\n*0\r\n" : "+OK\r\n$1\r\n5\r\n+OK\r\n*-1\r\n");
    }
  }
}

// Its first run is too costly for a turn, and is thrown away.
TEST_F(ServingTest, ATransactionDoesNotEndItsOwnWatch) {
  Client& client = Connect("WATCH {h}lock\r\n");
  Turns(5);
  client.Send("MULTI\r\nSET {h}lock 1\r\nDEL {h}lock\r\nHINCRBY h n 1\r\nEXEC\r\n");
  Turns(10);
  EXPECT_THAT(client.output, testing::EndsWith("*3\r\n+OK\r\n:1\r\n:1\r\n"));
}

TEST_F(ServingTest, AWatchOfAnExpiredKeyHoldsUntilSomebodyWritesIt) {
  for (const bool is_written : {false, true}) {
    ASSERT_EQ(Ask("SET k v PX 1\r\n"), "+OK\r\n");
    StepWallClocks(10ms);
    Client& client = Connect("WATCH k\r\n");
    Turns(5);
    if (is_written) Connect("SET k v\r\nDEL k\r\n");
    Turns(5);
    client.Send("MULTI\r\nSET k mine\r\nEXEC\r\n");
    Turns(5);
    EXPECT_THAT(client.output, testing::EndsWith(is_written ? "*-1\r\n" : "*1\r\n+OK\r\n"));
  }
}

TEST_F(ServingTest, AWatchedExecThatMayBeAppliedIsUncertain) {
  Client& client = Connect("WATCH k\r\n");
  backups_acknowledge_ = false;
  client.Send("MULTI\r\nSET k v\r\nEXEC\r\n");
  Turns(200, 10ms);
  EXPECT_THAT(client.output, testing::StartsWith("+OK\r\n+OK\r\n+QUEUED\r\n-UNCERTAIN"));
}

TEST_F(ServingTest, DiscardMayFollowAnExecThatTimedOut) {
  backups_acknowledge_ = false;
  Client& client = Connect("MULTI\r\nSET k v\r\nEXEC\r\n");
  Turns(200, 10ms);
  client.output.clear();
  client.Send("DISCARD\r\nDISCARD\r\n");
  EXPECT_EQ(client.output, "+OK\r\n-ERR DISCARD without MULTI\r\n");
}

TEST_F(ServingTest, ALongOutcomeIsRepeatedWhenLittleMemoryIsLeft) {
  const std::string last = std::to_string(kValueBytesMax - 1);
  ASSERT_THAT(Ask(Encode({"SETRANGE", "k", last, "x"})), StartsWith(":"));
  const std::string read = "TRANSACT k 0" + Repeat(" 2 GET k", 9) + "\r\n";
  const std::string first = Ask("ONCE 7 1 0 " + read);
  ASSERT_THAT(first.substr(0, 100), StartsWith("*9"));

  CopyReservation incoming(pool());
  incoming.Resize(pool().Room());
  incoming.TryToGrant(1, 1);
  ASSERT_THAT(Ask(read).substr(0, 100), StartsWith("-OOM"));
  EXPECT_TRUE(Ask("ONCE 7 1 0 " + read) == first);
}

}  // namespace
}  // namespace gimbal
