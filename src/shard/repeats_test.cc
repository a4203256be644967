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
  wall_ += 1h / 1ms;
  Idle(71500ms);
  EXPECT_EQ(Ask(kNamedWrite), ":1\r\n");
  Idle(15s);
  EXPECT_EQ(Ask(kNamedWrite), ":2\r\n");
}

TEST_F(ServingTest, APausedShardForgetsNoOutcome) {
  ASSERT_EQ(Ask(kNamedWrite), ":1\r\n");
  Idle(5s);
  Wait(1h);
  wall_ += 1h / 1ms;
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
