#include "client/cluster_replies.h"

#include <gtest/gtest.h>

#include <string>

namespace gimbal {
namespace {

TEST(ClusterReplies, AnAddressMayBeIpv6WithBracketsOrWithout) {
  for (const char* error : {"MOVED 3 ::1:7000", "ASK 3 [::1]:7000"}) {
    EXPECT_EQ(ReadRedirect(error).value().host, "::1");
    EXPECT_EQ(ReadRedirect(error).value().port, 7000);
  }
  for (const std::string_view text : {"host", "host:", "host:0", "host:65536"}) {
    EXPECT_FALSE(ReadAddress(text)) << text;
  }
}

TEST(ClusterReplies, AMapIsTakenWholeOrNotAtAll) {
  const auto ranges_with = [](const std::string& last_slot) {
    const std::string node = "*2\r\n$1\r\nh\r\n:7\r\n";
    const std::string bytes =
        "*2\r\n*3\r\n:0\r\n:9\r\n" + node + "*3\r\n:10\r\n:" + last_slot + "\r\n" + node;
    RespValue reply;
    ReadResp(bytes, reply);
    return ReadClusterSlots(reply).size();
  };
  EXPECT_EQ(ranges_with("16383"), 2);
  EXPECT_EQ(ranges_with("16384"), 0);
  EXPECT_EQ(ranges_with("65546"), 0);
}

}  // namespace
}  // namespace gimbal
