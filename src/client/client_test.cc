#include "gimbal/client.h"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <array>
#include <atomic>
#include <stdexcept>
#include <thread>

#include "client/client_testing.h"
#include "client/link/send_window.h"
#include "client/net/reactor.h"
#include "client/routing/hedging.h"
#include "client/routing/repeat_budget.h"

namespace {

std::atomic<bool> dns_answers = false;
std::atomic<int> look_ups_begun = 0;

}  // namespace

// Stands in for libc's: "slow.test" is the loopback address, once a test lets DNS answer.
// "several.test" has another one before that.
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** found) {
  if (std::string_view(host) == "slow.test" && (hints->ai_flags & AI_NUMERICHOST) == 0) {
    ++look_ups_begun;
    for (int i = 0; i < 20'000 && !dns_answers; ++i) usleep(1000);
    host = dns_answers ? "127.0.0.1" : "";
  }
  if (std::string_view(host) == "brief.test" && (hints->ai_flags & AI_NUMERICHOST) == 0) {
    usleep(20'000);
    host = "127.0.0.1";
  }
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (std::string_view(host) == "several.test" && (hints->ai_flags & AI_NUMERICHOST) == 0) {
    real("127.0.0.2", port, hints, found);
    return real("127.0.0.1", port, hints, &(*found)->ai_next);
  }
  return real(host, port, hints, found);
}

namespace gimbal::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::MatchesRegex;

TEST_F(ClientTest, ReadsFromCompleteBackupsWhileTheOwnerFillsAndThenReturnsToIt) {
  SetMembers({0, 1, 2}, /*filling=*/0);
  Connect();
  for (int i = 0; i < 20; ++i) EXPECT_THAT(Get(std::to_string(i)), MatchesRegex("[12]"));

  SetMembers({0, 1, 2});
  int key = 0;
  RunUntil([&] { return Get(std::to_string(++key)) == "0"; });
}

TEST_F(ClientTest, WritesThatWereGivenUpDoNotPileUpForAServerThatReadsNothing) {
  SetMembers({0, 1, 2});
  Connect({.timeout = 5ms});
  RunUntil([&] { return Get() == "0"; });
  const std::string value(1 << 20, 'v');
  int perhaps_sent = 0;
  for (int i = 0; i < 60; ++i) {
    ASSERT_TRUE(client_->Set("k", value, Keep()));
    while (!answer_) client_->Poll(1ms);
    perhaps_sent += answer_->outcome == Outcome::kUncertain;
  }
  // The kernel takes some megabytes too.
  EXPECT_LT(perhaps_sent, 40);
}

TEST_F(ClientTest, ASlowLookUpOfANameHoldsUpOnlyTheRequestsForThatHost) {
  SetStockOwner(0);
  Connect({.policy = Policy::kStock, .timeout = 30s});
  shards_[0].usual = fmt::format("-ASK 7629 slow.test:{}\r\n", shards_[1].port());
  std::string redirected;
  ASSERT_TRUE(client_->Get("k", [&](const Result& result) { redirected = result.value; }));
  RunUntil([&] { return look_ups_begun > 0; });

  shards_[0].usual = "$4\r\nnear\r\n";
  EXPECT_EQ(Get("other"), "near");
  EXPECT_EQ(redirected, "");
  dns_answers = true;
  RunUntil([&] { return !redirected.empty(); });
  EXPECT_EQ(redirected, "1");
}

TEST_F(ClientTest, ACallerThatPollsSeldomStillConnectsByName) {
  SetStockOwner(0);
  Client client({.seeds = {fmt::format("brief.test:{}", shards_[0].port())}});
  for (int polls = 0; polls < 20 && shards_[0].connections() == 0; ++polls) {
    client.Poll(0ms);
    std::this_thread::sleep_for(600ms);  // The answer goes stale.
    shards_[0].Serve(map_);
  }
  EXPECT_GT(shards_[0].connections(), 0);
}

TEST_F(ClientTest, ASeedsNameStandsForAllOfItsAddresses) {
  SetMembers({1});
  const Options options{.seeds = {fmt::format("several.test:{}", shards_[0].port())},
                        .timeout = 30s};
  client_.emplace(options);
  EXPECT_EQ(Get(), "1") << "past an address that refuses";

  const FakeShard silent(INADDR_LOOPBACK + 1, shards_[0].port());
  client_.emplace(options);
  EXPECT_EQ(Get(), "1") << "past one that never answers";
}

TEST_F(ClientTest, ARedirectedReadGoesToAnOldBackupAndAWriteToTheNewOwner) {
  SetMembers({0, 1, 2});
  Connect();
  SetMembers({3, 1, 2}, /*filling=*/3);
  shards_[0].usual = Redirect("MOVED", 3);
  shards_[3].usual = ":9\r\n";
  EXPECT_THAT(Get(), MatchesRegex("[12]"));
  EXPECT_EQ(Set().version, 9);
}

TEST_F(ClientTest, APausedOwnerIsAvoidedUntilItAnswers) {
  SetMembers({0, 1, 2});
  Connect();
  shards_[0].paused = true;
  EXPECT_THAT(Get(), MatchesRegex("[12]"));
  std::this_thread::sleep_for(10ms);
  for (int i = 0; i < 20; ++i) EXPECT_THAT(Get(std::to_string(i)), MatchesRegex("[12]"));
  EXPECT_THAT(shards_[0].received, ElementsAre("GET k"));

  shards_[0].paused = false;
  int key = 0;
  RunUntil([&] { return Get(std::to_string(++key)) == "0"; });
}

TEST_F(ClientTest, AServerThatAnswersLateIsAvoidedWithoutHedgesUntilItsPingsAreQuick) {
  SetMembers({0, 1, 2});
  Connect({.timeout = 30s, .hedge_share = 0});
  RunUntil([&] { return Get() == "0"; });
  shards_[0].paused = true;
  shards_[0].received.clear();
  RunUntil([&] { return Get() != "0" && !shards_[0].received.empty(); });
  std::this_thread::sleep_for(200ms);
  shards_[0].paused = false;
  shards_[0].Serve(map_);
  client_->Poll();

  shards_[0].received.clear();
  EXPECT_THAT(Get(), MatchesRegex("[12]"));
  EXPECT_THAT(Get(), MatchesRegex("[12]"));
  EXPECT_THAT(shards_[0].received, IsEmpty());
  RunUntil([&] { return Get() == "0"; });
}

TEST_F(ClientTest, AGreetingAnsweredBeforeAPauseIsNoSignOfLife) {
  SetMembers({0, 1, 2});
  Connect();
  // Another connection opens, and its answer is not read yet.
  std::this_thread::sleep_for(10ms);
  for (int i = 0; i < 3; ++i) client_->Poll();
  shards_[0].Serve(map_);
  shards_[0].paused = true;
  EXPECT_THAT(Get(), MatchesRegex("[12]"));
  std::this_thread::sleep_for(10ms);
  EXPECT_THAT(Get("next"), MatchesRegex("[12]"));
  EXPECT_THAT(shards_[0].received, ElementsAre("GET k"));
}

TEST_F(ClientTest, AReadThatEveryMemberHoldsDoesNotHoldUpLaterOnes) {
  SetMembers({0, 1, 2});
  Connect({.timeout = 50s});
  for (FakeShard& shard : shards_) shard.script = {std::string(FakeShard::kHold)};
  ASSERT_TRUE(client_->Get("held", [](const Result&) { FAIL(); }));
  RunUntil([&] { return shards_[1].script.empty() && shards_[2].script.empty(); });
  std::this_thread::sleep_for(10ms);
  EXPECT_THAT(Get(), MatchesRegex("[012]"));
}

TEST_F(ClientTest, ReadsSurviveTwoDeadMembers) {
  SetMembers({0, 1, 2});
  Connect();
  shards_[0].Kill();
  shards_[1].Kill();
  EXPECT_EQ(Get(), "2");
}

TEST_F(ClientTest, ReadsAndWritesShareOneConnectionToEachServer) {
  SetMembers({0, 1, 2});
  Connect();
  shards_[0].script = {":1\r\n"};
  EXPECT_EQ(Set().version, 1);
  Get();
  RunUntil([&] {
    return shards_[0].connections() == 1 && shards_[1].connections() == 1 &&
           shards_[2].connections() == 1;
  });
}

TEST_F(ClientTest, AWriteThatWaitsHoldsUpNoRead) {
  SetMembers({0});
  Connect();
  shards_[0].script = {std::string(FakeShard::kHold)};
  ASSERT_TRUE(client_->Set("held", "v", [](const Result&) { FAIL(); }));
  RunUntil([&] { return shards_[0].script.empty(); });
  EXPECT_EQ(Get(), "0");
}

TEST_F(ClientTest, AWriteKeepsItsNameThroughEveryKindOfRetry) {
  SetMembers({0, 1, 2});
  Connect();
  shards_[0].script = {std::string(FakeShard::kHangUp), "-UNCERTAIN x\r\n", "-TRYAGAIN 1 x\r\n",
                       ":7\r\n", "-CONFLICT 7\r\n"};
  const Answer first = Set();
  EXPECT_EQ(first.version, 7);
  EXPECT_FALSE(first.may_repeat);
  const Answer second = Set({.if_version = 3, .expiry = 50ms});
  EXPECT_EQ(second.outcome, Outcome::kConflict);
  EXPECT_EQ(second.version, 7);

  const auto& received = shards_[0].received;
  ASSERT_EQ(received.size(), 5);
  EXPECT_THAT(received[0], MatchesRegex("SETV k v ONCE [0-9]+ 1840{16}1@[0-9]+"));
  EXPECT_EQ(std::ranges::count(received, received[0]), 4);
  EXPECT_THAT(received[4], MatchesRegex("SETV k v IFVERSION 3 PX 50 ONCE [0-9]+ 1840{16}2@[0-9]+"));
}

TEST_F(ClientTest, ARepeatedWriteClaimsNoMoreThanWasKnownAtItsFirstAttempt) {
  SetMembers({0, 1, 2}, /*filling=*/0, /*reached=*/50);
  Connect();
  SetMembers({3, 1, 2}, /*filling=*/3, /*reached=*/90);
  shards_[0].usual = "-UNCERTAIN x\r\n";
  shards_[3].usual = ":91\r\n";
  EXPECT_EQ(Set().version, 91);
  EXPECT_EQ(Set().version, 91);
  EXPECT_THAT(shards_[3].received,
              testing::ElementsAre(MatchesRegex(".* ONCE [0-9]+ 1840{16}1@[0-9]+ SINCE 50"),
                                   MatchesRegex(".* ONCE [0-9]+ 1840{16}2@[0-9]+ SINCE 90")));
}

TEST_F(ClientTest, AWriteStuckAtAPausedOwnerGoesToItsSuccessor) {
  SetMembers({0, 1, 2});
  Connect();
  shards_[0].paused = true;
  SetMembers({1, 2, 3});
  shards_[1].usual = ":5\r\n";
  EXPECT_EQ(Set().version, 5);
  EXPECT_EQ(shards_[1].received, shards_[0].received);
}

TEST_F(ClientTest, ARefusalAfterALostAttemptIsUncertain) {
  SetMembers({0, 1, 2});
  Connect();
  shards_[0].script = {"-OOM x\r\n", "-OOM x\r\n", std::string(FakeShard::kHangUp), "-OOM x\r\n"};
  EXPECT_EQ(Set().outcome, Outcome::kRefused);
  EXPECT_EQ(Set().outcome, Outcome::kUncertain);
}

TEST_F(ClientTest, WaitsAsLongAsTheHintSays) {
  SetMembers({0, 1, 2});
  Connect();
  shards_[0].script = {"-TRYAGAIN 150 overloaded\r\n", ":1\r\n"};
  const Instant start = Reactor::Now();
  EXPECT_EQ(Set().outcome, Outcome::kOk);
  EXPECT_GE(Reactor::Now() - start, 150ms);
}

TEST_F(ClientTest, AMultiGetGivesWhatItHasAtTheDeadline) {
  SetMembers({0});
  Connect();
  const std::string large(300'000, 'x');
  shards_[0].script = {fmt::format("${}\r\n{}\r\n", large.size(), large), "$-1\r\n",
                       std::string(FakeShard::kHold)};
  const std::array<std::string_view, 3> keys = {"found", "absent", "unanswered"};
  bool done = false;
  ASSERT_TRUE(client_->MultiGet(keys, 1s, [&](std::span<const Result> results) {
    EXPECT_EQ(results[0].value, large);
    EXPECT_EQ(results[1].outcome, Outcome::kNotFound);
    EXPECT_EQ(results[2].outcome, Outcome::kTimedOut);
    done = true;
  }));
  RunUntil([&] { return done; });
}

// Many clients share a thread, which gets no CPU time until all their timeouts have passed.
TEST_F(ClientTest, RepliesThatWaitedForABusyThreadAreNotLate) {
  constexpr int kClients = 100;
  constexpr Duration kTimeout = 500ms;
  SetMembers({0, 1});
  Reactor reactor;
  std::deque<Client> clients;
  for (int i = 0; i < kClients; ++i) {
    clients.emplace_back(Options{.seeds = {shards_[0].address()}},
                         static_cast<Environment&>(reactor));
    while (!clients.back().ready()) {
      reactor.Poll(0ns);
      for (FakeShard& shard : shards_) shard.Serve(map_);
    }
  }
  int served = 0;
  int ended = 0;
  for (Client& client : clients) {
    const std::array<std::string_view, 1> keys{"k"};
    ASSERT_TRUE(client.MultiGet(keys, kTimeout, [&](std::span<const Result> results) {
      served += results[0].outcome == Outcome::kOk;
      ++ended;
    }));
  }
  reactor.Flush();
  for (FakeShard& shard : shards_) shard.Serve(map_);
  std::this_thread::sleep_for(kTimeout);
  while (ended < kClients) reactor.Poll(1ms);

  EXPECT_EQ(served, kClients);
  EXPECT_EQ(shards_[0].received.size() + shards_[1].received.size(), kClients);
}

TEST_F(ClientTest, TurnsRequestsAwayBeyondItsBound) {
  SetMembers({0});
  Connect({.requests_max = 1});
  const bool accepted = client_->Get("k", Keep());
  EXPECT_FALSE(client_->Get("k", [](const Result&) { FAIL(); }));
  Await(accepted);
  EXPECT_EQ(Get(), "0");
}

TEST_F(ClientTest, StockFollowsAskOnceAndMovedForGood) {
  SetStockOwner(0);
  Connect({.policy = Policy::kStock, .timeout = 30s});
  shards_[0].script = {Redirect("ASK", 1), Redirect("MOVED", 2)};
  EXPECT_EQ(Get(), "1");
  EXPECT_THAT(shards_[1].received, ElementsAre("ASKING", "GET k"));
  SetStockOwner(2);
  EXPECT_EQ(Get(), "2");
  EXPECT_EQ(Get(), "2");
  EXPECT_EQ(shards_[0].received.size(), 2);
  EXPECT_THAT(shards_[3].received, IsEmpty());
}

TEST_F(ClientTest, StockSendsALostWriteAgainAndSaysSo) {
  SetStockOwner(0);
  Connect({.policy = Policy::kStock, .timeout = 30s});
  shards_[0].script = {std::string(FakeShard::kHangUp), "+OK\r\n"};
  EXPECT_TRUE(Set().may_repeat);
  EXPECT_THAT(shards_[0].received, ElementsAre("SET k v", "SET k v"));
}

TEST_F(ClientTest, AnyWriteIsRepeatedUnderTheSameName) {
  SetMembers({0});
  Connect();
  shards_[0].script = {std::string(FakeShard::kHangUp), "-UNCERTAIN x\r\n", ":42\r\n"};
  int64_t count = 0;
  ASSERT_TRUE(client_->HashIncrement("h", "f", -2, [&](const Result& r) { count = r.integer; }));
  RunUntil([&] { return count != 0; });
  EXPECT_EQ(count, 42);
  const std::vector<std::string>& sent = shards_[0].received;
  ASSERT_THAT(sent, testing::SizeIs(3));
  EXPECT_THAT(sent[0], MatchesRegex("ONCE [0-9]+ 1840{16}1@[0-9]+ 0 HINCRBY h f -2"));
  EXPECT_THAT(sent, testing::Each(sent[0]));
}

TEST_F(ClientTest, TypedCallsSendTheirCommandsAndReadTheReplies) {
  SetMembers({0});
  Connect();
  shards_[0].script = {":1\r\n", ":1\r\n", ":2\r\n", "$-1\r\n", "*2\r\n$1\r\nf\r\n$1\r\nv\r\n"};
  const std::array<Field, 1> fields{{{"f", "v"}}};
  const std::array<std::string_view, 1> names{"g"};
  EXPECT_EQ(Await(client_->HashSet("h", fields, Keep())).outcome, Outcome::kOk);
  EXPECT_EQ(Await(client_->HashDelete("h", names, Keep())).outcome, Outcome::kOk);
  EXPECT_EQ(Await(client_->Increment("n", 2, Keep())).outcome, Outcome::kOk);
  EXPECT_EQ(Await(client_->HashGet("h", "g", Keep())).outcome, Outcome::kNotFound);
  std::string all;
  ASSERT_TRUE(client_->HashGetAll("h", [&](const Result&, std::span<const Field> found) {
    for (const Field& field : found) all += fmt::format("{}={}", field.name, field.value);
  }));
  RunUntil([&] { return client_->unfinished() == 0; });
  EXPECT_EQ(all, "f=v");
  EXPECT_THAT(shards_[0].received,
              ElementsAre(MatchesRegex("ONCE .* HSET h f v"), MatchesRegex("ONCE .* HDEL h g"),
                          MatchesRegex("ONCE .* INCRBY n 2"), "HGET h g", "HGETALL h"));
}

TEST_F(ClientTest, ATransactionIsOneRequestAndAFailedWatchIsAConflict) {
  SetMembers({0});
  Connect();
  shards_[0].script = {"*1\r\n$1\r\n7\r\n", "*-1\r\n"};
  const std::string stamp = Await(client_->Stamp("k", Keep())).value;
  const Transaction transaction = Transaction().Watch("k", stamp).Add({"INCR", "k"});
  EXPECT_EQ(Await(client_->Execute(transaction, Keep())).outcome, Outcome::kConflict);
  EXPECT_THAT(shards_[0].received,
              ElementsAre("STAMP k", MatchesRegex("ONCE .* TRANSACT k 1 k 7 2 INCR k")));
}

TEST_F(ClientTest, WhatWouldHarmASharedConnectionIsNotSent) {
  SetMembers({0});
  Connect();
  EXPECT_EQ(Await(client_->Call({"multi"}, Keep())).outcome, Outcome::kRefused);
  EXPECT_EQ(Await(client_->Set("k", std::string(8 << 20, 'v'), Keep())).outcome, Outcome::kRefused);
  EXPECT_THAT(shards_[0].received, IsEmpty());
}

TEST_F(ClientTest, ABadSeedIsNamed) {
  EXPECT_THROW(Client({}), std::invalid_argument);
  for (const std::string seed : {"host", "host:", ":7000", "host:70000", "host:7000,other:7000x"}) {
    EXPECT_THAT(
        [&] {
          Client({.seeds = {"127.0.0.1:1", seed}});
        },
        testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(seed)));
  }
  shards_[0].Kill();
  client_.emplace(Options{.seeds = {shards_[0].address()}});
  RunUntil([&] { return !client_->last_trouble().empty(); });
  EXPECT_EQ(client_->last_trouble(), shards_[0].address() + " could not be reached");
}

// After its slow answers, the server gets the first two at once, and the rest when it answers those
// or the wait is over.
TEST_F(ClientTest, ReadsForAServerWithAQueueLeaveTogether) {
  SetMembers({0});
  Connect();
  int unfinished = 0;
  const auto read = [&] {
    ++unfinished;
    ASSERT_TRUE(client_->Get("k", [&](const Result&) { --unfinished; }));
    client_->Poll();
  };
  for (const Duration delay : {0ms, 0ms, 0ms, 500ms}) {
    read();
    std::this_thread::sleep_for(delay);
    RunUntil([&] { return unfinished == 0; });
  }

  shards_[0].paused = true;
  shards_[0].received.clear();
  const Instant began = Reactor::Now();
  for (int i = 0; i < 10; ++i) read();
  RunUntil([&] { return shards_[0].received.size() == 10; });
  EXPECT_GT(Reactor::Now() - began, 20ms);
  shards_[0].paused = false;
  RunUntil([&] { return unfinished == 0; });
}

TEST(SendWindow, ClosesOnlyBehindSeveralRequestsInAQueue) {
  const Instant now{1s};
  SendWindow window;
  window.NoteSent(now);
  for (int i = 0; i < 100; ++i) window.NoteAnswered(30ms);
  EXPECT_LE(window.ClosedUntil({50, 0, 100, true}, {}), now) << "the link is only long";

  for (int i = 0; i < 100; ++i) window.NoteAnswered(40ms);
  EXPECT_GT(window.ClosedUntil({2, 0, 100, true}, {}), now + 30ms);
  EXPECT_LE(window.ClosedUntil({1, 0, 100, true}, {}), now);
  EXPECT_LE(window.ClosedUntil({2, 0, 100'000, true}, {}), now) << "the packets are full already";

  window.NoteAnswered(1h);
  EXPECT_LE(window.ClosedUntil({2, 0, 100, true}, {}), now + 100ms);
}

TEST(Hedging, WaitsLongerOnlyWhenMostAnswersAreSlow) {
  Hedging hedging;
  for (int i = 0; i < 1000; ++i) hedging.NoteAnswer(i % 3 == 0 ? 8ms : 100us);
  EXPECT_LE(hedging.delay(), 3ms);
  for (int i = 0; i < 1000; ++i) hedging.NoteAnswer(8ms);
  EXPECT_GT(hedging.delay(), 7ms);
  for (int i = 0; i < 200; ++i) hedging.NoteAnswer(100us);
  EXPECT_LE(hedging.delay(), 3ms);
}

TEST(Hedging, FindsThe99thPercentileAndKeepsToItsShare) {
  Hedging hedging;
  RepeatBudget budget(0.05);
  int hedges = 0;
  for (int i = 0; i < 100'000; ++i) {
    hedging.NoteAnswer(i * 617 % 1000 * 2us);
    budget.NoteTimely();
    hedges += budget.TakeForHedge();
  }
  EXPECT_NEAR(hedging.delay() / 1us, 1980, 200);
  EXPECT_NEAR(hedges, 5000, 110);
}

}  // namespace
}  // namespace gimbal::client
