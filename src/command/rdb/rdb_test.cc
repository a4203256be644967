#include "command/collection/collection_testing.h"
#include "command/rdb/output.h"

namespace gimbal::collection_testing {
namespace {

using namespace std::string_literals;

class RdbTest : public CollectionTest {
 protected:
  static std::string Sealed(std::string value, int version = 6) {
    rdb::AppendLittleEndian(version, 2, value);
    rdb::AppendLittleEndian(rdb::Checksum(value), 8, value);
    return value;
  }
  std::string Restore(const std::string& value, int version = 6) {
    return Run({"restore", "k", "0", Sealed(value, version), "replace"})[0];
  }
  // As a string of under 64 bytes. Nothing reads the size of the entry before, or the last's place.
  static std::string Ziplist(const Words& entries) {
    std::string body;
    for (const std::string& entry : entries) body += '\0' + entry;
    std::string list(1, static_cast<char>(body.size() + 11));
    rdb::AppendLittleEndian(body.size() + 11, 8, list);
    rdb::AppendLittleEndian(entries.size(), 2, list);
    return list + body + '\xff';
  }
};

TEST_F(RdbTest, TheChecksumIsRedis) { EXPECT_EQ(rdb::Checksum("123456789"), 0xe9c6d914c4b8d9ca); }

TEST_F(RdbTest, ReadsTheEncodingsThatOnlyOldServersWrote) {
  EXPECT_EQ(Restore("\x09\x0f\2\1f\1\3v...\1g\1\0w\xff"s), "OK");
  EXPECT_EQ(Say("hgetall k"), "f v g w");
  EXPECT_EQ(Restore("\x0a" + Ziplist({"\2hi", "\xfd", "\xfe\x80", "\xc0\x00\x80"s,
                                      "\xf0\xff\xff\xff", "\xd0\0\0\0\1"s})),
            "OK");
  EXPECT_EQ(Say("lrange k 0 -1"), "hi 12 -128 -32768 -1 16777216");
  EXPECT_EQ(Restore("\3\3\1x\xfe\1y\xff\1z\4-1.5"), "OK");
  EXPECT_EQ(Say("zrange k 0 -1 withscores"), "y -inf z -1.5 x inf");
}

TEST_F(RdbTest, TheVersionTellsWhoseType22ItIs) {
  EXPECT_EQ(Restore("\x16\1\x81\0\0\7\0\0\0\0\0\1f\1v"s, 12), "OK");
  EXPECT_EQ(Say("hpexpiretime k fields 1 f"), "7696581394432");
  EXPECT_EQ(Restore("\x16\2\1g\1v\0\0\0\0\0\7\0\0\1x\1v\1\0\0\0\0\0\0\0"s, 80), "OK");
  EXPECT_EQ(Say("hpexpiretime k fields 3 f g x"), "-2 7696581394432 -2");
}

TEST_F(RdbTest, AMalformedPayloadChangesNothing) {
  Say("set k old");
  for (const std::string& value :
       {""s, "\0\5four"s, "\0\1xy"s, "\2\2\1m\1m"s, "\2\x81\xff\xff\xff\xff\xff\xff\xff\xff"s,
        "\3\1\1x\xfd"s, "\0\xc3\2\x80\x7f\xff\xff\xff\0x"s, "\x63\0"s, "\x0d" + Ziplist({"\1f"})}) {
    EXPECT_EQ(Restore(value), "ERR Bad data format");
  }
  EXPECT_THAT(Restore("\0\1x"s, 40), HasSubstr("version or checksum"));
  EXPECT_THAT(Restore("\x0f\0\0\0\0\0"s), HasSubstr("stream"));
  EXPECT_EQ(Say("get k"), "old");
}

TEST_F(RdbTest, LargeValuesComeBackTheSame) {
  for (const std::string command : {"hset", "sadd", "zadd", "rpush", "set", "setbit"}) {
    if (command == "set") {
      Run({"set", command, std::string(kValueBytesMax, 'x')});
    } else if (command == "setbit") {
      Say("setbit setbit 1000000 1");
    } else {
      Fill(command, command, 20'000);
    }
    const std::string payload = Run({"dump", command})[0];
    EXPECT_EQ(Run({"restore", "k", "0", payload, "replace"})[0], "OK") << command;
    EXPECT_TRUE(Run({"dump", "k"})[0] == payload) << command;
  }
}

TEST_F(RdbTest, AValuePastTheLimitIsRefused) {
  std::string value(1, '\0');
  rdb::AppendString(std::string(kValueBytesMax + 1, 'x'), value);
  EXPECT_EQ(Restore(value), "ERR the value is a string of over 1 MiB");
}

}  // namespace
}  // namespace gimbal::collection_testing
