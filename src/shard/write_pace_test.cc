// Which writes may wait for the links' tick.

#include "shard/serving_testing.h"

namespace gimbal {
namespace {

TEST_F(ServingTest, OnlyAConnectionThatSeldomWritesHasItsWritesWait) {
  for (Client* client : {&Connect(""), &ConnectToNeighbour(""), &Multiplex("")}) {
    for (const Duration gap : {50ms, 1ms, 50ms}) {
      for (int i = 0; i < 10; ++i) {
        Turns(1, gap);
        client->Send("SET k v\r\n");
        Turns(4);
      }
      EXPECT_EQ(last_append_can_wait_, gap == 50ms);
    }
  }
}

TEST_F(ServingTest, AWriteIsHurriedWhenAReplyMustWaitBehindIt) {
  backups_acknowledge_ = false;
  for (const auto& [client, is_ordered] :
       {std::pair{&Connect(""), true}, {&ConnectToNeighbour(""), true}, {&Multiplex(""), false}}) {
    client->Send("SET k v\r\n");
    Turns(3);
    ASSERT_TRUE(last_append_can_wait_);
    client->Send("GET other\r\n");
    Turns(3);
    EXPECT_NE(last_append_can_wait_, is_ordered);
  }
}

TEST_F(ServingTest, AWriteIsHurriedWhenAnotherClientsAnswerDependsOnIt) {
  backups_acknowledge_ = false;
  Connect("SET k v\r\n");
  Turns(2);
  ASSERT_TRUE(last_append_can_wait_);
  Connect("SETNX k other\r\n");
  Turns(2);
  EXPECT_FALSE(last_append_can_wait_);
}

}  // namespace
}  // namespace gimbal
