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

}  // namespace
}  // namespace gimbal::client
