#include "bench/run/plain_caller.h"

#include <gmock/gmock.h>

#include <array>
#include <functional>
#include <optional>

#include "client/fake_shard.h"

namespace gimbal::bench {
namespace {

using client::FakeShard;
using client::Verb;
using testing::Contains;
using testing::ElementsAre;
using testing::Not;

class PlainCallerTest : public testing::Test {
 protected:
  void Start(client::Options options = {.timeout = 1h}, Duration patience = 1h) {
    PlainClients plain{.patience = patience,
                       .write_patience = write_patience_,
                       .read_deadline = read_deadline_,
                       .leave_after = leave_after_};
    for (const FakeShard& each : gateways_) plain.gateways.push_back({"127.0.0.1", each.port()});
    caller_.emplace(reactor_, options, plain, 0);
  }

  bool Submit(Verb verb, std::string_view key) {
    return caller_->Submit({.verb = verb, .key = key, .value = "v"}, [this](const auto& result) {
      using enum client::Outcome;
      results_.push_back(fmt::format("{}{}",
                                     result.outcome == kOk          ? result.value
                                     : result.outcome == kNotFound  ? "nil"
                                     : result.outcome == kUncertain ? "uncertain"
                                                                    : "failed",
                                     result.may_repeat ? ", perhaps twice" : ""));
    });
  }

  void SubmitAuction(std::initializer_list<std::string_view> keys) {
    caller_->StartAuction(keys.size());
    for (const std::string_view key : keys) {
      if (!Submit(Verb::kGet, key)) results_.emplace_back("no room");
    }
  }

  void RunUntil(const std::function<bool()>& condition) {
    for (const Instant end = client::Reactor::Now() + 60s; !condition();) {
      ASSERT_LT(client::Reactor::Now(), end);
      reactor_.Poll(1ms);
      for (FakeShard& gateway : gateways_) gateway.Serve("");
    }
  }
  void AwaitResults(size_t count) {
    RunUntil([&] { return results_.size() >= count; });
  }

  Duration write_patience_{};
  Duration read_deadline_{};
  Duration leave_after_{};
  std::array<FakeShard, 2> gateways_;
  client::Reactor reactor_;
  std::optional<PlainCaller> caller_;
  std::vector<std::string> results_;
};

TEST_F(PlainCallerTest, AnAuctionIsOneMgetAndALateKeyFailsAlone) {
  Start();
  const std::string large(200'000, 'x');
  gateways_[0].script = {fmt::format("*3\r\n$200000\r\n{}\r\n-TRYAGAIN 1 late\r\n$-1\r\n", large),
                         "-UNCERTAIN lost\r\n", "-TRYAGAIN 1 full\r\n"};
  SubmitAuction({"a", "b", "c"});
  AwaitResults(3);
  Submit(Verb::kSet, "a");
  AwaitResults(4);
  SubmitAuction({"d", "e"});
  AwaitResults(6);
  EXPECT_THAT(gateways_[0].received, ElementsAre("MGET a b c", "SET a v", "MGET d e"));
  EXPECT_THAT(results_, ElementsAre(large, "failed", "nil", "uncertain", "failed", "failed"));
  EXPECT_EQ(gateways_[0].accepted + gateways_[1].accepted, 2);
}

TEST_F(PlainCallerTest, ASlowWriteHoldsUpNoAuctionAndIsNotSentAgain) {
  write_patience_ = 1h;
  Start({.timeout = 1h}, 20ms);
  gateways_[0].script = {std::string(FakeShard::kHold)};
  for (FakeShard& gateway : gateways_) gateway.usual = "$1\r\n1\r\n";
  Submit(Verb::kSet, "a");
  RunUntil([&] { return !gateways_[0].received.empty(); });
  const Instant later = client::Reactor::Now() + 60ms;
  RunUntil([&] { return client::Reactor::Now() > later; });
  Submit(Verb::kGet, "b");
  AwaitResults(1);
  EXPECT_THAT(results_, ElementsAre("1"));
  EXPECT_THAT(gateways_[1].received, Not(Contains("SET a v")));
}

TEST_F(PlainCallerTest, AnAuctionThatMetASilentGatewayIsGivenUp) {
  Start({.timeout = 1h}, 20ms);
  RunUntil([&] { return !caller_->WhyUnready(); });
  for (FakeShard& gateway : gateways_) gateway.paused = true;
  SubmitAuction({"a", "b"});
  AwaitResults(2);
  EXPECT_THAT(results_, ElementsAre("failed", "failed"));
}

TEST_F(PlainCallerTest, ItAsksForItsReadDeadline) {
  read_deadline_ = 8ms;
  Start();
  // The fake answers GIMBAL with its map.
  gateways_[0].own_map = gateways_[1].own_map = "-ERR no options here\r\n";
  RunUntil([&] { return caller_->WhyUnready().value().ends_with("no options here"); });
}

TEST_F(PlainCallerTest, WhatABrokenConnectionLeftUnansweredGoesToTheNextGateway) {
  Start();
  gateways_[0].usual = FakeShard::kHangUp;
  gateways_[1].script = {"+OK\r\n", "*1\r\n$1\r\n1\r\n"};
  Submit(Verb::kSet, "a");
  AwaitResults(1);
  SubmitAuction({"b"});
  AwaitResults(2);
  EXPECT_THAT(results_, ElementsAre("OK, perhaps twice", "1"));
}

TEST_F(PlainCallerTest, ItLeavesASilentGateway) {
  Start({.timeout = 1h}, 20ms);
  gateways_[0].paused = true;
  gateways_[1].usual = "$1\r\n1\r\n";
  Submit(Verb::kGet, "a");
  AwaitResults(1);
  EXPECT_THAT(results_, ElementsAre("1"));
}

TEST_F(PlainCallerTest, ItLeavesASlowGatewayOnceThatHasAnsweredAll) {
  leave_after_ = 1ns;
  Start();
  gateways_[0].usual = "+first\r\n";
  gateways_[1].usual = "+second\r\n";
  Submit(Verb::kSet, "a");
  Submit(Verb::kSet, "b");
  AwaitResults(1);
  Submit(Verb::kSet, "c");
  AwaitResults(3);
  EXPECT_THAT(results_, ElementsAre("first", "first", "second"));
  EXPECT_THAT(gateways_[0].received, ElementsAre("SET a v", "SET b v"));
  EXPECT_THAT(gateways_[1].received, ElementsAre("SET c v"));
}

TEST_F(PlainCallerTest, AWriteThatNoGatewayAnswersIsUncertain) {
  Start({.timeout = 50ms}, 20ms);
  for (FakeShard& gateway : gateways_) gateway.paused = true;
  Submit(Verb::kSet, "a");
  AwaitResults(1);
  Submit(Verb::kGet, "a");
  AwaitResults(2);
  EXPECT_THAT(results_, ElementsAre("uncertain", "failed"));
}

TEST_F(PlainCallerTest, AnAuctionWithoutRoomIsTurnedAwayWhole) {
  Start({.timeout = 1h, .requests_max = 1});
  gateways_[0].usual = "*2\r\n$-1\r\n$-1\r\n";
  SubmitAuction({"a", "b"});
  SubmitAuction({"c", "d"});
  AwaitResults(4);
  EXPECT_THAT(results_, ElementsAre("no room", "no room", "nil", "nil"));
}

TEST_F(PlainCallerTest, ARefusedLoginIsNamed) {
  for (FakeShard& gateway : gateways_) gateway.login_reply = "-WRONGPASS no\r\n";
  Start({.login = {.password = "wrong"}});
  RunUntil([&] { return caller_->WhyUnready().value().ends_with("WRONGPASS no"); });
}

}  // namespace
}  // namespace gimbal::bench
