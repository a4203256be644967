#include "check/judge/judge.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "check/workload/replies.h"

namespace gimbal::check {
namespace {

using enum Promise;
using testing::ElementsAre;
using testing::IsEmpty;

// Tells one key's story in requests and raw replies, each of which takes 1 ms and follows the last.
class JudgeTest : public testing::Test {
 protected:
  Operation& Ask(Operation op, std::string reply) {
    op.invoked = now_ += 2ms;
    op.completed = now_ + 1ms;
    return history_.emplace_back(reply.empty() ? op : Interpret(op, reply + "\r\n", false));
  }
  Operation& Set(ValueId value, std::string reply = "+OK") {
    return Ask({.value = value, .verb = Verb::kSet}, reply);
  }
  Operation& SetV(ValueId value, std::string reply, uint64_t if_version = 0, uint64_t once = 0) {
    const Condition condition = if_version ? Condition::kIfVersion : Condition::kNone;
    return Ask({.value = value,
                .if_version = if_version,
                .once = once,
                .verb = Verb::kSetV,
                .condition = condition},
               reply);
  }
  Operation& Get(std::string value) { return Ask({}, value.empty() ? "$-1" : "$1\r\n" + value); }

  std::vector<Promise> Broken() {
    std::vector<Promise> broken;
    for (const Violation& v : Judge(history_, options_).examples) broken.push_back(v.promise);
    return broken;
  }

  Instant now_{};
  std::vector<Operation> history_;
  JudgeOptions options_;
};

TEST_F(JudgeTest, StaleReadIsShownWithTheWritesAroundIt) {
  Set(1), Set(2), Get("1"), Get("2").read_back = true;
  EXPECT_THAT(Broken(), ElementsAre(kLinearizable));
  EXPECT_THAT(Describe(Judge(history_)),
              testing::ContainsRegex("SET v1 -> ok\n.*SET v2 -> ok\n  > .*GET -> v1\n"));
  options_.clock_uncertainty = 2ms;
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(JudgeTest, PipelinedReadsThatGoBackwards) {
  Set(1), Get("2"), Get("1"), Set(2);
  for (const uint32_t read : {1, 2}) {
    history_[read].completed = now_ + 1ms;
    history_[read].connection = 7;
    history_[read].position = read;
  }
  EXPECT_THAT(Broken(), ElementsAre(kInOrder));
  history_[2].recorder = 1;
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(JudgeTest, PipelinedWritesThatSwapPlacesUnlessTheFirstIsUncertain) {
  Set(1), Set(2), Get("1");
  history_[0].completed = history_[1].completed;
  history_[0].connection = history_[1].connection = 7;
  history_[1].position = 1;
  EXPECT_THAT(Broken(), ElementsAre(kInOrder));
  history_[0].outcome = Outcome::kUncertain;
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(JudgeTest, LostWrite) {
  Set(1), Get("").read_back = true;
  EXPECT_THAT(Broken(), ElementsAre(kDurable));
}

TEST_F(JudgeTest, RevivedKey) {
  Set(1), Ask({.verb = Verb::kDel}, ":1"), Get("1").read_back = true;
  EXPECT_THAT(Broken(), ElementsAre(kDurable));
}

TEST_F(JudgeTest, KeyThatCannotBeReadBack) {
  Set(1), Ask({.read_back = true}, "-TRYAGAIN 10 busy");
  EXPECT_THAT(Broken(), ElementsAre(kDurable));
}

TEST_F(JudgeTest, KeyInALostSlotIsNotCalledDurable) {
  options_.cluster_down_allowed = true;
  Set(1), Ask({.read_back = true}, "-CLUSTERDOWN lost");
  EXPECT_THAT(Broken(), IsEmpty());
  EXPECT_THAT(Describe(Judge(history_, options_)), testing::ContainsRegex("durable +not judged\n"));
  Ask({.key = 1, .read_back = true}, "$-1");
  EXPECT_THAT(Describe(Judge(history_, options_)),
              testing::ContainsRegex("durable +not judged for 1 keys .* kept for 1\n"));
}

TEST_F(JudgeTest, WrittenKeyThatNobodyTriedToReadBack) {
  options_.ends_with_read_back = options_.cluster_down_allowed = true;
  Get("");
  EXPECT_THAT(Broken(), IsEmpty());
  Set(1);
  EXPECT_THAT(Broken(), ElementsAre(kDurable));
}

TEST_F(JudgeTest, UnknownWriteAppliesAtAnyLaterTimeButOnlyOnce) {
  Set(1, "-UNCERTAIN why"), Set(2), Get("2"), Get("1");
  EXPECT_THAT(Broken(), IsEmpty());
  Set(3), Get("1");
  EXPECT_THAT(Broken(), ElementsAre(kLinearizable));
}

TEST_F(JudgeTest, RefusedWriteMustNotApply) {
  Set(1, "-MOVED 0 host:1"), Get("1");
  EXPECT_THAT(Broken(), ElementsAre(kLinearizable));
}

TEST_F(JudgeTest, CounterMaySkipOnlyForUnknownIncrements) {
  const Operation increment{.verb = Verb::kIncr};
  Ask(increment, ":1"), Ask(increment, ""), Ask(increment, ":2"), Ask(increment, ":4");
  EXPECT_THAT(Broken(), IsEmpty());
  Ask(increment, ":6");
  EXPECT_THAT(Broken(), ElementsAre(kDurable));
}

TEST_F(JudgeTest, VersionsRiseOverDeletions) {
  SetV(1, ":7"), Ask({.verb = Verb::kDel}, ":1"), SetV(2, ":7");
  EXPECT_THAT(Broken(), ElementsAre(kVersionsRise));
}

TEST_F(JudgeTest, PlainWriteRaisesTheVersion) {
  SetV(1, ":7"), Set(2), Ask({.verb = Verb::kGetV}, "*2\r\n$1\r\n2\r\n:7");
  EXPECT_THAT(Broken(), ElementsAre(kVersionsRise));
}

TEST_F(JudgeTest, ConflictIsARead) {
  SetV(1, ":7"), SetV(2, ":8"), SetV(3, "-CONFLICT 7", 5);
  EXPECT_THAT(Broken(), ElementsAre(kVersionsRise));
}

TEST_F(JudgeTest, OneVersionReplacedTwice) {
  SetV(1, ":7"), SetV(2, ":8", 7), SetV(3, ":9", 7);
  EXPECT_THAT(Broken(), ElementsAre(kAtMostOnce));
}

TEST_F(JudgeTest, OnceRepeatsShareOneOutcome) {
  SetV(1, "", 0, 50), Get("1"), SetV(2, ":8"), SetV(1, ":7", 0, 50), Get("2");
  EXPECT_THAT(Broken(), IsEmpty());
  SetV(1, ":9", 0, 50);
  EXPECT_THAT(Broken(), ElementsAre(kAtMostOnce));
}

TEST_F(JudgeTest, OnceRepeatOfAnAnsweredWriteMayBePutOffButNotRefused) {
  SetV(1, "-OOM full", 0, 50), SetV(1, ":7", 0, 50), SetV(1, "-TRYAGAIN 10 busy", 0, 50);
  EXPECT_THAT(Broken(), IsEmpty());
  SetV(1, "-OOM full", 0, 50);
  EXPECT_THAT(Broken(), ElementsAre(kAtMostOnce));
}

TEST_F(JudgeTest, OnceRepeatAppliedAgainAfterAnUnknownOutcome) {
  SetV(1, "", 0, 50), Get("1"), SetV(2, ":8"), SetV(1, ":9", 0, 50);
  EXPECT_THAT(Broken(), ElementsAre(kVersionsRise));
}

TEST_F(JudgeTest, ExpiryIsNeitherEarlyNorLateNorUndone) {
  const auto story = [&](Duration wait, std::vector<std::string> reads) {
    history_.clear();
    Set(1).ttl_ms = 500;
    now_ += wait;
    for (const std::string& value : reads) Get(value);
    return Broken();
  };
  EXPECT_THAT(story(500ms, {"1", ""}), IsEmpty());
  EXPECT_THAT(story(500ms, {"", "1"}), ElementsAre(kLinearizable));
  EXPECT_THAT(story(400ms, {""}), ElementsAre(kLinearizable));
  EXPECT_THAT(story(600ms, {"1"}), ElementsAre(kLinearizable));
}

TEST_F(JudgeTest, VersionsRiseOverAnExpiryWhichTakesNoneItself) {
  SetV(1, ":7").ttl_ms = 1, Get(""), SetV(2, ":8").ttl_ms = 1, Get("");
  EXPECT_THAT(Broken(), IsEmpty());
  SetV(3, ":8");
  EXPECT_THAT(Broken(), ElementsAre(kVersionsRise));
}

TEST_F(JudgeTest, TornGroup) {
  Ask({.verb = Verb::kMGet}, "*3\r\n$1\r\n1\r\n$-1\r\n$1\r\n1");
  EXPECT_THAT(Broken(), ElementsAre(kAtomicGroups));
}

TEST_F(JudgeTest, HashWriteShowsWhetherTheKeyWasThere) {
  const auto hset = [&](ValueId value, std::string reply) {
    Ask({.value = value, .verb = Verb::kMSet, .form = Form::kHash}, reply);
  };
  hset(1, ":3"), hset(2, ":0"), Ask({.verb = Verb::kDel, .form = Form::kHash}, ":3"), hset(3, ":3");
  EXPECT_THAT(Broken(), IsEmpty());
  hset(4, ":3");
  EXPECT_THAT(Broken(), ElementsAre(kDurable));
}

TEST_F(JudgeTest, TornTransaction) {
  Ask({.verb = Verb::kDel, .form = Form::kTransaction},
      "+OK\r\n+QUEUED\r\n+QUEUED\r\n+QUEUED\r\n*3\r\n:1\r\n:0\r\n:1");
  EXPECT_THAT(Broken(), ElementsAre(kAtomicGroups));
}

TEST_F(JudgeTest, WatchedWriteAppliesOnlyIfNothingChanged) {
  const auto story = [&](std::string watch, std::string exec, std::string read_after) {
    history_.clear();
    Set(1);
    Ask({.value = 2, .verb = Verb::kSet, .form = Form::kWatched},
        watch + "\r\n$1\r\n1\r\n+OK\r\n+QUEUED\r\n+QUEUED\r\n" + exec);
    Get(read_after);
    return Broken();
  };
  EXPECT_THAT(story("+OK", "*2\r\n$1\r\n1\r\n+OK", "2"), IsEmpty());
  EXPECT_THAT(story("+OK", "*-1", "1"), IsEmpty());
  EXPECT_THAT(story("+OK", "*-1", "2"), ElementsAre(kLinearizable));
  EXPECT_THAT(story("+OK", "*2\r\n$1\r\n7\r\n+OK", "2"), ElementsAre(kAtomicGroups));
  EXPECT_THAT(story("-TRYAGAIN 50 busy", "*2\r\n$1\r\n1\r\n+OK", "2"), ElementsAre(kAtomicGroups));
}

TEST_F(JudgeTest, UndocumentedReplies) {
  for (const char* reply : {"-LOADING", "-TRYAGAIN soon", "-MOVED 9 host:1", "-CONFLICT 3",
                            "-CLUSTERDOWN lost", "$6\r\n1:2:zz", ":1", "-ERR internal error"}) {
    history_.clear();
    Ask({}, reply);
    EXPECT_THAT(Broken(), ElementsAre(kDocumentedReplies)) << reply;
  }
}

TEST_F(JudgeTest, SlowAnswerIsExcusedOnlyByThatServersOutage) {
  Get("").completed += 2s;
  options_.outages = {{1, 1, Instant(0s), Instant(9s)}, {0, 0, Instant(5s), Instant(9s)}};
  EXPECT_THAT(Broken(), ElementsAre(kTimely));
  options_.outages.push_back({0, 0, Instant(1s), Instant(2s)});
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(JudgeTest, WaitingAtADeposedOwnerWhileNobodyElseAsksIsNoUnavailability) {
  Set(1), Set(2, "-TRYAGAIN 10 cut off").completed += 1800ms;
  EXPECT_EQ(Judge(history_).writes_unavailable[0].length, 1ms);
}

TEST_F(JudgeTest, RequestsThatAreHeldOneAfterAnotherAreOneOutage) {
  Set(1);
  for (int i = 0; i < 3; ++i) {
    Operation& held = Set(2, "-TRYAGAIN 10 cut off");
    held.invoked += i * 1500ms;
    held.completed += (i + 1) * 1500ms;
  }
  EXPECT_GE(Judge(history_).writes_unavailable[0].length, 3s);
}

TEST_F(JudgeTest, MeasuresHowLongWritesWentUnserved) {
  Set(1);
  for (int i = 0; i < 250; ++i) Set(2, "-TRYAGAIN 10 recovering"), Get("1");
  Set(3);
  const Verdict verdict = Judge(history_);
  EXPECT_EQ(verdict.writes_unavailable[0].length, 1001ms);
  EXPECT_EQ(verdict.reads_unavailable[0].length, 1ms);
  options_.available_within = 1s;
  EXPECT_THAT(Broken(), ElementsAre(kAvailable));
  options_.stranded = {0};
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(JudgeTest, AvailabilityThatWasNotJudgedIsNotCalledKept) {
  Set(1);
  EXPECT_THAT(Describe(Judge(history_)), testing::ContainsRegex("available +not judged"));
  options_.available_within = 2s;
  EXPECT_THAT(Describe(Judge(history_, options_)), testing::ContainsRegex("available +kept"));
}

TEST_F(JudgeTest, AServedSlotDoesNotEndTheOutageOfItsNeighbour) {
  options_.available_within = 2s;
  const auto story = [&](int refusals, Duration apart) {
    history_.clear();
    for (int i = 0; i < refusals; ++i) {
      Ask({.key = 1, .slot = 1}, "-TRYAGAIN 10 no owner"), Get("");
      now_ += apart;
    }
    return Broken();
  };
  EXPECT_THAT(story(15, 200ms), ElementsAre(kAvailable));
  EXPECT_THAT(story(15, 100ms), IsEmpty());
  // These may be separate outages, or a few requests that an old map sent to a dead server.
  EXPECT_THAT(story(15, 1s), IsEmpty());
  EXPECT_THAT(story(6, 500ms), IsEmpty());
}

TEST_F(JudgeTest, ANarrowOutageIsMeasuredThoughItsRequestsAreHeld) {
  constexpr Duration kHold = 1400ms;
  const auto ask = [&](Duration at, Duration until) {
    now_ = Instant{} + at;
    Operation& op = Ask({.key = 1, .slot = 1}, at + kHold < until ? "-TRYAGAIN 10 held" : "$-1");
    op.completed = std::max(op.completed, Instant{} + std::min(at + kHold, until));
  };
  // The neighbour is always served. Probes begin when the first request has been refused.
  const auto story = [&](Duration length, Duration first_probe, Duration apart) {
    history_.clear();
    for (now_ = {}; now_ < Instant{} + 8s; now_ += 50ms) Get("");
    ask(0s, length);
    for (Duration at = first_probe; at < length + 1s; at += apart) ask(at, length);
  };
  const auto measured = [&] { return Judge(history_).reads_unavailable[0].length; };
  for (Duration length = 100ms; length < 6s; length += 100ms) {
    for (const Duration apart : {10ms, 200ms}) {
      story(length, kHold + 150ms, apart);
      EXPECT_LE(measured(), length);
      if (length >= 3600ms) {
        EXPECT_GE(measured(), length - 500ms);
      }
    }
  }
  // A first request that went to another server, or long before, is no part of the outage.
  story(3500ms, kHold + 150ms, 10ms);
  EXPECT_GT(measured(), 3s);
  std::ranges::find(history_, 1, &Operation::slot)->endpoint = 9;
  EXPECT_LT(measured(), 2s);
  story(3500ms, kHold + 400ms, 10ms);
  EXPECT_LT(measured(), 2s);
  // Nor is one that was held while another was served.
  story(3500ms, kHold + 150ms, 10ms);
  now_ = Instant{} + 1s;
  Ask({.key = 1, .endpoint = 9, .slot = 1}, "$-1");
  EXPECT_LT(measured(), 2s);
}

TEST_F(JudgeTest, BeingSentRoundInCirclesIsAnOutage) {
  Set(1);
  for (int i = 0; i < 600; ++i) Set(2, "-MOVED 0 host:1");
  Set(3);
  options_.available_within = 1s;
  EXPECT_THAT(Broken(), ElementsAre(kAvailable));
}

TEST_F(JudgeTest, OneRedirectIsNoOutage) {
  Set(1, "-MOVED 0 host:1");
  now_ += 400ms;
  Set(2);
  EXPECT_EQ(Judge(history_).writes_unavailable[0].length, 1ms);
}

// It errs on the strict side: the range may have been served from just after the first was sent.
TEST_F(JudgeTest, TellsWhenAnOutageRestsOnFewRequests) {
  Set(1, "-UNCERTAIN cut off").completed += 1500ms;
  now_ += 1900ms;
  Set(2);
  const Unavailability outage = Judge(history_).writes_unavailable[0];
  EXPECT_EQ(outage.length, 1903ms);
  EXPECT_EQ(outage.requests, 2);
}

TEST_F(JudgeTest, ExcusesAStrandedClientsWaitOnlyAcrossTheCut) {
  Set(1);
  history_.back().completed += 1500ms;
  options_.available_within = 1s;
  options_.stranded = {0};
  EXPECT_THAT(Broken(), ElementsAre(kAvailable));
  const EndpointId server = history_.back().endpoint;
  options_.outages.push_back({.first = server, .last = server, .recorder = 0});
  EXPECT_THAT(Broken(), IsEmpty());
}

}  // namespace
}  // namespace gimbal::check
