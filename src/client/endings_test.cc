// What is said of a request that cannot succeed, and what it leaves behind.

#include "client/client_testing.h"
#include "client/resp_writer.h"

namespace gimbal::client {
namespace {

using testing::HasSubstr;

TEST_F(ClientTest, ATimeOutDoesNotShowAnotherRequestsError) {
  SetMembers({0});
  Connect();
  shards_[0].script = {"-TRYAGAIN 1 another's trouble\r\n"};
  ASSERT_EQ(Get(), "0");
  shards_[0].paused = true;
  const std::array<std::string_view, 2> read{"GET", "k"};
  EXPECT_EQ(Await(client_->Call(read, Keep(), 20ms)).error,
            shards_[0].address() + " does not answer");
}

TEST_F(ClientTest, ARequestThatItsDateMakesTooLargeIsNotSent) {
  SetMembers({0});
  Connect();
  const std::string value(8 << 20, 'v');
  std::vector<std::string_view> words{"ONCE", "3", "1", "0", "SET", "k", value};
  std::string encoded;
  AppendWords(std::vector<std::string>(words.begin(), words.end()), encoded);
  words.back().remove_suffix(encoded.size() - value.size());
  const Answer answer = Await(client_->Call(words, Keep()));
  EXPECT_EQ(answer.outcome, Outcome::kRefused);
  EXPECT_THAT(answer.error, HasSubstr("too large"));
  EXPECT_EQ(shards_[0].received.size(), 0);
}

TEST_F(ClientTest, AConnectionIsLeftOnceItCarriesOnlyLargeRepliesThatAreOverdue) {
  SetMembers({0});
  Connect();
  constexpr size_t kReads = 16;
  const std::string large = fmt::format("${}\r\n{}\r\n", 1 << 20, std::string(1 << 20, 'v'));
  const std::array<std::string_view, 2> read{"GET", "k"};
  ASSERT_EQ(Get(), "0");
  const auto ignore = [](const Result&) {};
  for (const bool are_overdue : {false, true}) {
    const size_t accepted = shards_[0].accepted;
    shards_[0].script.assign(kReads, large);
    shards_[0].paused = are_overdue;
    for (size_t i = 0; i < kReads; ++i) {
      ASSERT_TRUE(client_->Call(read, ignore, are_overdue ? 10ms : 30s));
    }
    RunUntil([&] { return client_->unfinished() == 0 && shards_[0].script.empty(); });
    shards_[0].paused = false;
    EXPECT_EQ(Get(), "0");
    EXPECT_EQ(shards_[0].accepted > accepted, are_overdue);
  }
}

TEST_F(ClientTest, ACountTakesNoStepOnceItsTimeHasRunOut) {
  SetMembers({0});
  Connect();
  const auto time_left = [&] { return shards_[0].received.size() == 1 ? 0s : 30s; };
  for (const Outcome expected : {Outcome::kTimedOut, Outcome::kOk}) {
    shards_[0].script = {"*2\r\n:5\r\n:99\r\n", "*2\r\n:5\r\n:16383\r\n"};
    EXPECT_EQ(Await(client_->CountKeys(time_left, Keep())).outcome, expected);
  }
  EXPECT_EQ(shards_[0].received.size(), 3);
}

TEST_F(ClientTest, AScriptThatMayHaveWrittenIsNotCalledRefused) {
  SetMembers({0});
  Connect();
  const auto outcome_of = [&](std::string_view error) {
    shards_[0].script = {fmt::format("-{}\r\n", error)};
    const Answer answer = Await(client_->Call({"EVAL", "script", "1", "k"}, Keep()));
    EXPECT_EQ(answer.error, error);
    return answer.outcome;
  };
  for (const char* own : {"APPLIED ERR over budget", "BUDGET spent", "ERROR", "OOM_SOON"}) {
    EXPECT_EQ(outcome_of(own), Outcome::kScriptError) << own;
  }
  for (const char* refusal : {"ERR over budget", "NOSCRIPT", "WRONGTYPE of the key"}) {
    EXPECT_EQ(outcome_of(refusal), Outcome::kRefused) << refusal;
  }
}

}  // namespace
}  // namespace gimbal::client
