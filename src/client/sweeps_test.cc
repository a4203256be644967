#include <sys/wait.h>

#include "base/slot.h"
#include "client/client_testing.h"

namespace gimbal::client {
namespace {

TEST_F(ClientTest, ASweepWithWrongArgumentsIsRefusedAndNotBegun) {
  SetMembers({0});
  Connect({.timeout = 50ms});
  shards_[0].paused = true;
  EXPECT_EQ(Await(client_->Call({"FLUSHDB", "3"}, Keep())).error, "ERR syntax error");
  EXPECT_EQ(Await(client_->Call({"FLUSHALL", "SYNC", "x"}, Keep())).outcome, Outcome::kRefused);
  EXPECT_EQ(Await(client_->Call({"DBSIZE", "3"}, Keep())).outcome, Outcome::kRefused);
  EXPECT_EQ(Await(client_->Call({"FLUSHALL", "Async"}, Keep())).outcome, Outcome::kUncertain);
}

TEST_F(ClientTest, AForkedChildDoesNotGoOnWithItsParentsFlush) {
  SetMembers({0});
  Connect();
  shards_[0].scan_reply = "*2\r\n$1\r\n0\r\n*1\r\n$1\r\nk\r\n";
  ASSERT_TRUE(client_->Call({"FLUSHALL"}, Keep()));
  const pid_t child = fork();
  if (child == 0) {
    while (!answer_) client_->Poll(1ms);
    _exit(answer_->outcome == Outcome::kUncertain ? 0 : 1);
  }
  int status = -1;
  while (waitpid(child, &status, WNOHANG) == 0) shards_[0].Serve(map_);
  EXPECT_EQ(status, 0);
  EXPECT_THAT(shards_[0].received, testing::IsEmpty());
}

}  // namespace
}  // namespace gimbal::client
