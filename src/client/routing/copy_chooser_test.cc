#include "client/routing/copy_chooser.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <set>
#include <vector>

#include "client/link/speed.h"

namespace gimbal::client {
namespace {

using Copy = CopyChooser::Copy;

constexpr Duration kUsual = 1ms;

uint32_t ChooseOne(const std::vector<Copy>& copies) {
  CopyChooser chooser(1);
  chooser.AddRead(copies);
  return chooser.Choose().front();
}

// Auctions of 40 keys, each with copies on three of 60 servers.
class Auctions {
 public:
  static constexpr size_t kServers = 60;
  static constexpr int kCount = 1000;

  void Run() {
    for (int auction = 0; auction < kCount; ++auction) {
      std::vector<std::set<uint32_t>> holders(40);
      for (std::set<uint32_t>& servers : holders) {
        while (servers.size() < 3) servers.insert(random_() % kServers);
        std::vector<Copy> copies;
        for (const uint32_t server : servers) {
          copies.push_back({server, CopyChooser::CostOf(delays[server], 0, kUsual),
                            CopyChooser::IsSlow(delays[server], kUsual)});
        }
        copies[random_() % 3].is_owner = true;
        chooser_.AddRead(copies);
      }
      const auto chosen = chooser_.Choose();
      for (size_t i = 0; i < holders.size(); ++i) ASSERT_TRUE(holders[i].contains(chosen[i]));
      for (const uint32_t server : std::set(chosen.begin(), chosen.end())) ++messages[server];
    }
  }

  std::array<Duration, kServers> delays{};
  std::array<int, kServers> messages{};

 private:
  std::minstd_rand random_;
  CopyChooser chooser_{1};
};

TEST(CopyChooser, CoversAnAuctionWithFewServersAndUsesThemEvenly) {
  Auctions auctions;
  auctions.Run();
  int total = 0;
  for (const int messages : auctions.messages) {
    total += messages;
    EXPECT_NEAR(messages, 250, 60);
  }
  EXPECT_LT(total, 15.5 * Auctions::kCount);
}

TEST(CopyChooser, GivesALateServerLessAndASlowOneNothing) {
  Auctions auctions;
  auctions.delays[0] = 800us;
  auctions.delays[1] = 3ms;
  auctions.Run();
  EXPECT_GT(auctions.messages[0], 20);
  EXPECT_LT(auctions.messages[0], auctions.messages[2] * 2 / 3);
  EXPECT_EQ(auctions.messages[1], 0);
}

TEST(CopyChooser, PrefersTheOwnerThenACompleteCopyThenAFillingOneThenASlowOne) {
  const Copy slow{.server = 0, .cost = 20, .is_slow = true};
  const Copy slower{.server = 1, .cost = 90, .is_slow = true};
  const Copy filling{.server = 2, .is_complete = false, .is_owner = true};
  const Copy backup{.server = 3};
  EXPECT_EQ(ChooseOne({backup, {.server = 4, .is_owner = true}}), 4);
  EXPECT_EQ(ChooseOne({filling, slow, backup}), 3);
  EXPECT_EQ(ChooseOne({slow, filling}), 2);
  EXPECT_EQ(ChooseOne({slower, slow}), 0);
  EXPECT_EQ(ChooseOne({}), CopyChooser::kNone);
}

TEST(CopyChooser, AHotKeyLeavesAnOwnerThatHasAQueue) {
  const Copy owner{.server = 0, .cost = CopyChooser::CostOf(0ns, 40, kUsual), .is_owner = true};
  EXPECT_EQ(ChooseOne({owner, {.server = 1}}), 1);
}

TEST(CopyChooser, ClientsThatSeeTheSameChooseDifferently) {
  std::array<int, 3> clients{};
  std::mt19937 seeds;
  for (int client = 0; client < 1000; ++client) {
    CopyChooser chooser(seeds());
    chooser.AddRead(std::array{Copy{.server = 0, .is_slow = true, .is_owner = true},
                               Copy{.server = 1}, Copy{.server = 2}});
    ++clients[chooser.Choose().front()];
  }
  EXPECT_NEAR(clients[1], 500, 80);
  EXPECT_NEAR(clients[2], 500, 80);
}

TEST(Speed, OneLongDelayMakesAServerSlowAndOnlySeveralQuickPingsUndoThat) {
  constexpr Duration kInterval = 150ms;
  Instant now{1h};
  Speed speed;
  speed.NoteRoundTrip(3ms, now);
  EXPECT_FALSE(CopyChooser::IsSlow(speed.Expected(now), kUsual)) << "that may be chance";
  speed.NoteRoundTrip(20ms, now);

  int pings = 0;
  for (; CopyChooser::IsSlow(speed.Expected(now), kUsual); ++pings) {
    EXPECT_FALSE(speed.IsInDoubt(now + kInterval, kUsual, kInterval));
    now += 2 * kInterval;
    ASSERT_TRUE(speed.IsInDoubt(now, kUsual, kInterval));
    speed.NoteProbeSent(now);
    EXPECT_FALSE(speed.IsInDoubt(now + 1s, kUsual, kInterval)) << "one at a time";
    speed.NoteProbeAnswered();
    speed.NoteRoundTrip(100us, now);
    speed.NoteWaitingSince(Instant::max());
  }
  EXPECT_EQ(pings, 2);
}

TEST(Speed, SilenceCountsBeforeAnyAnswerComes) {
  const Instant now{1h};
  Speed speed;
  speed.NoteReadSent(now);
  speed.NoteReadSent(now + 2ms);
  EXPECT_TRUE(CopyChooser::IsSlow(speed.Expected(now + 3ms), kUsual));
  EXPECT_TRUE(speed.IsInDoubt(now + 3ms, kUsual, 1h));
}

}  // namespace
}  // namespace gimbal::client
