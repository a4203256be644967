#include "client/routing/slot_routes.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "client/routing/policy.h"

namespace gimbal::client {
namespace {

using testing::EndsWith;

class SlotRoutesTest : public testing::Test {
 protected:
  struct Tablet {
    int first;
    int last;
    int port;
  };

  // Each tablet has one member, which is a server of one shard.
  bool Load(int version, const std::vector<Tablet>& tablets) {
    std::string text = fmt::format("*3\r\n:{}\r\n*{}\r\n", version, tablets.size());
    std::string servers;
    for (const auto& [first, last, port] : tablets) {
      const std::string address = fmt::format("*3\r\n+127.0.0.1\r\n:{}\r\n", port);
      text += fmt::format("*5\r\n:{}\r\n:{}\r\n:1\r\n*1\r\n{}:0\r\n:1\r\n", first, last, address);
      servers += address + ":1\r\n";
    }
    text += fmt::format("*{}\r\n{}", tablets.size(), servers);
    RespValue reply;
    EXPECT_EQ(ReadResp(text, reply).size, text.size());
    return routes_.LoadGimbalMap(reply, remotes_);
  }

  // The last digits of their ports.
  std::string OwnersOf(std::initializer_list<Slot> slots) {
    std::string digits;
    for (const Slot slot : slots) digits += routes_.Of(slot).front().remote->address().back();
    return digits;
  }

  // It is never polled, so nothing connects.
  Reactor reactor_;
  Remotes remotes_{reactor_, {}};
  SlotRoutes routes_;
};

TEST_F(SlotRoutesTest, ChangesReplaceOnlyTheTabletsThatTheyOverlap) {
  EXPECT_FALSE(Load(1, {{0, 99, 1}})) << "the first map must be whole";
  ASSERT_TRUE(Load(1, {{0, 99, 1}, {100, 199, 2}, {200, 299, 3}, {300, 16383, 4}}));
  ASSERT_TRUE(Load(2, {{100, 149, 5}, {150, 199, 6}}));
  EXPECT_EQ(OwnersOf({99, 100, 150, 200, 300}), "15634");
  ASSERT_TRUE(Load(3, {{0, 149, 7}, {300, 16383, 8}}));
  EXPECT_FALSE(Load(2, {{0, 149, 9}})) << "it is older";
  ASSERT_TRUE(Load(3, {}));
  EXPECT_EQ(OwnersOf({99, 100, 150, 200, 300}), "77638");
}

TEST_F(SlotRoutesTest, AServerWhoseConnectionBrokeIsAskedForTheWholeMap) {
  ASSERT_TRUE(Load(7, {{0, 16383, 1}}));
  Remote& server = *routes_.Of(0).front().remote;
  const auto request = [&] {
    std::string out;
    MakeGimbalPolicy(reactor_, {})->AskForMap(&server, routes_, out);
    return out;
  };
  EXPECT_THAT(request(), EndsWith("MAP\r\n$1\r\n7\r\n"));
  server.NoteBroken("");
  EXPECT_THAT(request(), EndsWith("MAP\r\n"));
}

}  // namespace
}  // namespace gimbal::client
