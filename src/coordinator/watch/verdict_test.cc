#include "coordinator/watch/verdict.h"

#include <gtest/gtest.h>

#include <string_view>

namespace gimbal::coordination {
namespace {

using enum NetworkState;
using enum ServerVerdict;

Network In(NetworkState state, size_t servers = 6) { return {state, servers, 1min}; }

TEST(Verdict, OnTheNetwork) {
  const struct {
    std::string_view what;
    NetworkEvidence evidence;
    NetworkState state;
  } rows[] = {
      {"nothing", {.servers = 6, .heard = 6}, kSteady},
      {"two crashes", {.servers = 6, .heard = 4, .late = 2, .faults = 2}, kSteady},
      {"two among many", {.servers = 1000, .heard = 998, .late = 2, .faults = 2}, kSteady},
      {"a near miss", {.servers = 6, .heard = 6, .held_up_messages = true}, kUnsteady},
      {"three late", {.servers = 6, .heard = 6, .late = 3}, kUnsteady},
      {"three faults", {.servers = 6, .heard = 6, .faults = 3}, kDisrupted},
      {"nine long silences", {.servers = 60, .heard = 60, .long_silences = 9}, kSteady},
      {"ten long silences", {.servers = 60, .heard = 60, .long_silences = 10}, kCongested},
      {"a zone, long after", {.servers = 60, .heard = 40, .faults = 20}, kDisrupted},
      {"most of many", {.servers = 60, .heard = 30}, kCongested},
      {"most of few", {.servers = 6, .heard = 2, .faults = 4}, kDisrupted},
  };
  for (const auto& row : rows) EXPECT_EQ(JudgeNetwork(row.evidence), row.state) << row.what;
}

TEST(Verdict, OnAServer) {
  const Network cut_off{.servers = 6};
  const struct {
    std::string_view what;
    ServerEvidence evidence;
    Network network;
    // It is up until then.
    Duration timeout;
    ServerVerdict verdict;
  } rows[] = {
      {"steady", {.accused = true}, In(kSteady), 300ms, kDown},
      {"unsteady", {.accused = true}, In(kUnsteady), 700ms, kDown},
      {"unsteady, among many", {.accused = true}, In(kUnsteady, 1000), 700ms, kDown},
      {"with its zone", {.accused = true, .behind_its_zone = 90ms}, In(kUnsteady), 610ms, kDown},
      {"a small zone", {.accused = true, .behind_its_zone = 90ms}, In(kSteady), 300ms, kDown},
      {"disrupted", {.accused = true, .in_disruption = true}, In(kDisrupted), 1300ms, kDown},
      {"the last one back", {.accused = true, .in_disruption = true}, In(kSteady), 1300ms, kDown},
      {"congested", {.accused = true, .in_disruption = true}, In(kCongested), 30300ms, kDown},
      {"ended", {.accused = true, .hung_up = true}, In(kCongested), 300ms, kDown},
      {"--grace-ms", {.accused = true}, {kUnsteady, 6, 1min, 2s}, 2300ms, kDown},
      {"most are unheard", {.accused = true}, cut_off, 1s, kDown},
      {"vouched for", {}, In(kSteady), 1h, kUp},
      {"no witness", {.has_witness = false}, In(kSteady), 1s, kDownWithoutWitness},
      {"no witness, cut off", {.has_witness = false}, cut_off, 1s, kMissing},
      {"no witness, just back", {.has_witness = false}, {kSteady, 6, 1s}, 1s, kMissing},
  };
  for (const auto& row : rows) {
    ServerEvidence evidence = row.evidence;
    evidence.unheard = row.timeout - 1ms;
    EXPECT_EQ(JudgeServer(evidence, row.network), kUp) << row.what;
    evidence.unheard = row.timeout;
    EXPECT_EQ(JudgeServer(evidence, row.network), row.verdict) << row.what;
  }
}

TEST(Verdict, OnALink) {
  const struct {
    std::string_view what;
    LinkEvidence evidence;
    Network network;
    Duration timeout;
  } rows[] = {
      {"steady", {}, In(kSteady), 180ms},
      {"among 16", {}, In(kSteady, 16), 180ms},
      {"among 17", {}, In(kSteady, 17), 230ms},
      {"among 1,000", {}, In(kSteady, 1000), 880ms},
      {"unsteady", {}, In(kUnsteady), 480ms},
      {"an end was unheard", {.silent_before = 1s}, In(kUnsteady), 330ms},
      {"--grace-ms", {}, {kUnsteady, 6, 1min, 2s}, 2180ms},
      {"a repair waits", {.delays_a_repair = true}, In(kUnsteady, 1000), 180ms},
      {"disrupted", {.in_disruption = true}, In(kDisrupted), 5s},
      {"the last one back", {.in_disruption = true}, In(kSteady), 5s},
      {"congested", {.in_disruption = true}, In(kCongested), 30s},
      {"broken stays broken", {.in_disruption = true, .was_broken = true}, In(kCongested), 180ms},
  };
  for (const auto& row : rows) {
    LinkEvidence evidence = row.evidence;
    evidence.silent = row.timeout - 1ms;
    EXPECT_FALSE(IsLinkBroken(evidence, row.network)) << row.what;
    evidence.silent = row.timeout;
    EXPECT_TRUE(IsLinkBroken(evidence, row.network)) << row.what;
  }
}

TEST(Verdict, OnAServersSpeed) {
  using enum Speed;
  const struct {
    std::string_view what;
    SpeedEvidence evidence;
    Speed speed;
    Speed if_limping = speed;
  } rows[] = {
      {"like the others", {200us, 200us}, kNormal},
      {"ten times a tiny round trip", {2ms, 200us}, kNormal},
      {"half of its CPU", {6ms, 200us}, kNormal, kSlow},
      {"20 ms of delay", {21ms, 1ms}, kSlow},
      {"a crowded machine", {40ms, 15ms}, kNormal},
      {"2% loss one way", {.loss = 0.01, .sure_loss = 0.009}, kSlow},
      {"one loss on a quiet link", {.loss = 0.01}, kNormal, kSlow},
      {"a lossy network", {.loss = 0.02, .sure_loss = 0.02, .typical_loss = 0.01}, kNormal},
      {"filling", {.round_trip = 50ms, .filling = true}, kExcused},
      {"flooded", {.round_trip = 50ms, .bytes_per_second = 25e6}, kExcused},
      {"as busy as the others",
       {.round_trip = 50ms, .bytes_per_second = 25e6, .typical_bytes_per_second = 20e6},
       kSlow},
  };
  for (const auto& row : rows) {
    EXPECT_EQ(JudgeSpeed(row.evidence, false), row.speed) << row.what;
    EXPECT_EQ(JudgeSpeed(row.evidence, true), row.if_limping) << row.what;
  }
}

TEST(Verdict, OnLimping) {
  const struct {
    std::string_view what;
    LimpEvidence evidence;
    bool limping;
    size_t suspects = 1;
    size_t servers = 6;
  } rows[] = {
      {"slow for five periods", {0b11111}, false},
      {"for six", {0b111111}, true},
      {"with one break", {0b1110111}, true},
      {"now and then", {0b11011011011}, false},
      {"one of three servers", {0b111111}, true, 1, 3},
      {"two of six", {0b111111}, false, 2, 6},
      {"two of eight", {0b111111}, true, 2, 8},
      {"a zone", {0b111111}, false, 20, 60},
      {"not well for long enough", {1 << 29, 1h, 1}, true},
      {"well", {1 << 30, 15s, 1}, false},
      {"soon after a relapse", {0, 59s, 2}, true},
      {"later", {0, 60s, 2}, false},
      {"after many relapses", {0, 1h, 99}, true},
      {"but not for ever", {0, 64min, 99}, false},
  };
  for (const auto& row : rows) {
    EXPECT_EQ(JudgeLimping(row.evidence, row.suspects, row.servers), row.limping) << row.what;
  }
}

TEST(Verdict, OnWhatAFullLinkExcuses) {
  Network network = In(kSteady);
  const auto verdict_after = [&](Duration unheard) {
    return JudgeServer({.unheard = unheard, .accused = true, .is_only_full = true}, network);
  };
  EXPECT_EQ(verdict_after(5299ms), kUp);
  EXPECT_EQ(verdict_after(5300ms), kDown);
  for (const Duration timeout : {5s, 30s}) {
    EXPECT_FALSE(IsLinkBroken({.silent = timeout - 1ms, .is_only_full = true}, network));
    EXPECT_TRUE(IsLinkBroken({.silent = timeout, .is_only_full = true}, network));
    network.lacks_capacity = true;
  }
}

TEST(ChangeBudget, IsHalvedByEachChangeThatOverloadsAnotherServerAndGrowsBack) {
  ChangeBudget budget;
  Instant now{1h};
  budget.NoteOverload(now);
  EXPECT_EQ(budget.ShareOf(64, now), 64) << "no change has caused it";
  for (const size_t share : {32, 16, 8}) {
    budget.NoteChange(now);
    budget.NoteOverload(now += 1s);
    budget.NoteOverload(now += 1s);
    EXPECT_EQ(budget.ShareOf(64, now), share);
  }
  for (const size_t share : {16, 32, 64}) EXPECT_EQ(budget.ShareOf(64, now += 15s), share);
}

}  // namespace
}  // namespace gimbal::coordination
