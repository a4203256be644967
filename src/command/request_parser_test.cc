#include "command/request_parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace gimbal {
namespace {

using Status = RequestParser::Status;
using Words = std::vector<std::string>;
using testing::ElementsAre;
using testing::HasSubstr;

// Offers `input` in pieces of `step` bytes, at a new address each time. An error is the last word.
std::vector<Words> ParseAll(std::string_view input, size_t step = 1 << 30) {
  RequestParser parser;
  std::vector<Words> requests;
  std::string kept;
  for (size_t at = 0; at < input.size(); at += step) {
    const std::string moved = kept + std::string(input.substr(at, step));
    std::string_view rest = moved;
    Status status{};
    while ((status = parser.Parse(rest)) == Status::kRequest) {
      requests.emplace_back(parser.args().begin(), parser.args().end());
    }
    if (status == Status::kError) return {{std::string(parser.error())}};
    kept = rest;
  }
  return requests;
}

std::string ErrorOf(std::string_view input) { return ParseAll(input).at(0).at(0); }

TEST(RequestParser, ReadsTheSameRequestsHoweverTheyAreCut) {
  const std::string input =
      "*3\r\n$3\r\nSET\r\n$0\r\n\r\n$12\r\n*1\r\n$2\r\nab\r\n\r\nPING  "
      "hi\r\n\r\n*0\r\n*1\r\n$1\r\nx\r\n";
  for (size_t step = 1; step <= input.size(); ++step) {
    EXPECT_THAT(ParseAll(input, step),
                ElementsAre(Words{"SET", "", "*1\r\n$2\r\nab\r\n"}, Words{"PING", "hi"}, Words{},
                            Words{}, Words{"x"}));
  }
}

TEST(RequestParser, UnquotesInlineWords) {
  EXPECT_THAT(ParseAll(R"(set "a b\x41\n\"" 'it\'s \n' "")"
                       "\n"),
              ElementsAre(Words{"set", "a bA\n\"", "it's \\n", ""}));
}

TEST(RequestParser, SaysWhatIsWrong) {
  EXPECT_EQ(ErrorOf("*x\r\n"), "ERR Protocol error: invalid multibulk length");
  EXPECT_EQ(ErrorOf("*1\r\n:1\r\n"), "ERR Protocol error: expected '$', got ':'");
  EXPECT_EQ(ErrorOf("*1\r\n$-1\r\n"), "ERR Protocol error: invalid bulk length");
  EXPECT_THAT(ErrorOf("*1\r\n$1\r\nabc\r\n"), HasSubstr("expected CRLF"));
  EXPECT_THAT(ErrorOf("get \"a\n"), HasSubstr("unbalanced quotes"));
  EXPECT_THAT(ErrorOf("get \"a\"b\n"), HasSubstr("unbalanced quotes"));
  EXPECT_THAT(ErrorOf("POST / HTTP/1.1\r\n"), HasSubstr("HTTP"));
}

TEST(RequestParser, FindsNoCommandInsideAnotherProtocol) {
  for (const std::string start :
       {"\x16\x03\x01", "PUT / HTTP/1.1", "DEL /key HTTP/1.0", "host: a", "PUT http://a/b HTTP/1.0",
        "DEL http://a/b HTTP/1.0", "GET page HTTP/1.0", "OPTIONS * HTTP/1.0",
        "CONNECT a:443 HTTP/1.0", "PRI * HTTP/2.0"}) {
    EXPECT_THAT(ErrorOf(start + "\r\nFLUSHALL\r\n"), HasSubstr("Protocol error"));
  }
  EXPECT_THAT(ParseAll("SET version HTTP/1.1\n"), ElementsAre(Words{"SET", "version", "HTTP/1.1"}));
}

TEST(RequestParser, RefusesWhatIsTooLargeBeforeItArrives) {
  EXPECT_THAT(ErrorOf("*1\r\n$9000000\r\n"), HasSubstr("request too large"));
  EXPECT_THAT(ErrorOf("*65537\r\n"), HasSubstr("at most 65536 arguments"));
  EXPECT_THAT(ErrorOf("*1\r\n$" + std::string(30, '0')), HasSubstr("invalid bulk length"));
  EXPECT_THAT(ErrorOf(std::string(kInlineBytesMax, 'a')), HasSubstr("too big inline request"));
  std::string many = "*9\r\n";
  for (int i = 0; i < 9; ++i) many += "$1000000\r\n" + std::string(1'000'000, 'v') + "\r\n";
  EXPECT_THAT(ErrorOf(many), HasSubstr("request too large"));
}

TEST(RequestParser, DoesNotReadAgainWhatItHasChecked) {
  RequestParser parser;
  std::string_view start = "*2\r\n$1\r\na\r\n$1\r\n";
  ASSERT_EQ(parser.Parse(start), Status::kNeedMore);
  std::string_view spoiled = "*?????????\n$1\r\nb";
  EXPECT_EQ(parser.Parse(spoiled), Status::kNeedMore);
}

}  // namespace
}  // namespace gimbal
