#include "client/resp_reader.h"

#include <gtest/gtest.h>

#include <string>

namespace gimbal {
namespace {

using Status = RespRead::Status;
using Type = RespValue::Type;

constexpr std::string_view kNested = "*4\r\n$4\r\na\r\nb\r\n:-7\r\n$-1\r\n*2\r\n+OK\r\n-ERR no\r\n";

TEST(RespReader, ReadsEveryTypeAndStopsAtTheNextReply) {
  const std::string input = std::string(kNested) + "+NEXT\r\n";
  RespValue value;
  const RespRead read = ReadResp(input, value);
  ASSERT_EQ(read.status, Status::kComplete);
  EXPECT_EQ(read.size, kNested.size());
  EXPECT_EQ(MeasureResp(input).size, kNested.size());
  ASSERT_EQ(value.elements.size(), 4);
  EXPECT_EQ(value.elements[0].text, "a\r\nb");
  EXPECT_EQ(value.elements[1].integer, -7);
  EXPECT_EQ(value.elements[2].type, Type::kNil);
  EXPECT_EQ(value.elements[3].elements[1].type, Type::kError);
  EXPECT_EQ(value.elements[3].elements[1].text, "ERR no");
}

TEST(RespReader, EveryPrefixIsIncomplete) {
  RespValue value;
  for (size_t size = 0; size < kNested.size(); ++size) {
    EXPECT_EQ(ReadResp(kNested.substr(0, size), value).status, Status::kIncomplete) << size;
    EXPECT_EQ(MeasureResp(kNested.substr(0, size)).status, Status::kIncomplete) << size;
  }
}

TEST(RespReader, RefusesWhatIsNotResp) {
  std::string deep;
  for (int i = 0; i < 100; ++i) deep += "*1\r\n";
  RespValue value;
  for (std::string_view input : std::initializer_list<std::string_view>{
           "?1\r\n", "\r\n", ":x\r\n", "$-2\r\n", "$1\r\nab\r\n", "*99999999999\r\n", deep}) {
    EXPECT_EQ(ReadResp(input, value).status, Status::kMalformed) << input;
    EXPECT_EQ(MeasureResp(input).status, Status::kMalformed) << input;
  }
}

TEST(RespScanner, SaysThatRepliesAreWholeAtTheirLastByte) {
  const std::string_view input = ":7\r\n*3\r\n$4\r\n*9\r\n\r\n*1\r\n$-1\r\n$0\r\n\r\n";
  RespScanner scanner;
  for (size_t size = 0; size < input.size(); ++size) {
    EXPECT_FALSE(scanner.HasWhole(2, input.substr(0, size))) << size;
  }
  EXPECT_TRUE(scanner.HasWhole(2, input));
  EXPECT_TRUE(RespScanner().HasWhole(2, "nonsense\r\n"));
}

}  // namespace
}  // namespace gimbal
