// What a client does that carries the requests of many.

#include <array>

#include "base/once.h"
#include "base/queueing.h"
#include "base/slot.h"
#include "client/client_testing.h"
#include "client/link/gap.h"
#include "client/link/send_window.h"

namespace gimbal::client {
namespace {

using testing::ElementsAre;
using testing::MatchesRegex;

class SharingTest : public ClientTest {
 protected:
  void Read(std::string_view key, Duration timeout = 30s) {
    const auto done = [this](const Result& result) {
      values_.emplace_back(result.outcome == Outcome::kOk ? result.value : "late");
    };
    ASSERT_TRUE(client_->SharedRead(SlotOfKey(key), std::array<std::string_view, 2>{"GET", key},
                                    done, timeout));
  }

  void AwaitAll() {
    RunUntil([&] { return client_->unfinished() == 0; });
  }

  // Returns once every server has answered its greeting.
  void ConnectToCarryMany() {
    Connect({.timeout = 30s, .carries_many = true});
    Get();
    shards_[0].received.clear();
  }

  std::vector<std::string> values_;
};

TEST_F(SharingTest, EqualReadsShareAFetchUntilItHasLeft) {
  SetMembers({0});
  Connect();
  shards_[0].script = {"$3\r\nold\r\n", "$5\r\nother\r\n", "$3\r\nnew\r\n"};
  for (const char* key : {"k", "k", "{k}2", "{k}2"}) Read(key);
  client_->Poll();
  Read("{k}2");
  AwaitAll();
  EXPECT_THAT(shards_[0].received, ElementsAre("GET k", "GET {k}2", "GET {k}2"));
  EXPECT_THAT(values_, ElementsAre("old", "old", "other", "other", "new"));
}

TEST_F(SharingTest, AReadThatHasJoinedAnotherKeepsItsOwnTimeout) {
  SetMembers({0});
  Connect();
  shards_[0].script = {std::string(FakeShard::kHold)};
  Read("k", 50ms);
  Read("k");
  AwaitAll();
  EXPECT_THAT(values_, ElementsAre("late", "0"));
}

TEST_F(SharingTest, ReadsStayAtHomeEvenIfTheZoneHasAnotherCopy) {
  shards_[1].zone = shards_[2].zone = "near";
  SetMembers({0, 1, 2});
  Connect({.timeout = 30s, .zone = "near", .home = shards_[2].address()});
  Read("k");
  client_->Poll();
  RunUntil([&] { return !shards_[2].received.empty(); });
}

TEST_F(SharingTest, WritesInFlightTogetherHaveTracksOfTheirOwn) {
  SetMembers({0});
  ConnectToCarryMany();
  for (const int together : {2, 1}) {
    for (int i = 0; i < together; ++i) ASSERT_TRUE(client_->Call({"INCR", "k"}, [](auto&) {}));
    AwaitAll();
  }
  std::vector<std::string> clients;
  for (const std::string& write : shards_[0].received) {
    EXPECT_THAT(write, MatchesRegex("ONCE [0-9]+ >[0-9]+@[0-9]+ 0 INCR k"));
    clients.push_back(write.substr(0, write.find('>')));
  }
  EXPECT_THAT(clients, ElementsAre(clients[2], testing::Ne(clients[2]), clients[2]));
}

TEST_F(SharingTest, NoWriteIsOnATrackWhileAServerIsOlder) {
  shards_[1].knows_tracks = false;
  SetMembers({0, 1});
  Connect({.timeout = 30s, .carries_many = true});
  for (int i = 0; i < 2; ++i) Await(client_->Call({"INCR", "k"}, Keep()));
  EXPECT_THAT(shards_[0].received, testing::Each(MatchesRegex("ONCE [0-9]+ [0-9]+@.*")));
}

TEST_F(SharingTest, AWriteLeavesItsTrackForAnOlderServerButNotInDoubt) {
  SetMembers({0});
  ConnectToCarryMany();
  const std::string refusal = fmt::format("-{}\r\n", once::kMalformedName);
  shards_[0].script = {refusal, ":1\r\n", std::string(FakeShard::kHangUp), refusal};
  EXPECT_EQ(Set().outcome, Outcome::kOk);
  EXPECT_EQ(Set().outcome, Outcome::kUncertain);
  const auto on_a_track = MatchesRegex("SETV k v ONCE [0-9]+ >.*");
  EXPECT_THAT(shards_[0].received,
              ElementsAre(on_a_track, MatchesRegex("SETV k v ONCE [0-9]+ [0-9]+@[0-9]+"),
                          on_a_track, on_a_track));
}

TEST(SendWindow, WritesWaitForEarlierOnesOnlyAsLongAsPacketsQueue) {
  SendWindow window;
  const Instant now(1s);
  window.NoteSent(now);
  const SendWindow::Traffic writes{.unanswered_writes = 1, .held_bytes = 100};
  EXPECT_EQ(window.ClosedUntil(writes, 1ms), now + 4ms);
  EXPECT_LE(window.ClosedUntil(writes, 0ms), now);
  EXPECT_LE(window.ClosedUntil({.held_bytes = 100}, 1ms), now) << "the link is quiet";
  EXPECT_LE(window.ClosedUntil({.unanswered_writes = 9, .holds_a_read = true}, 1ms), now);
}

TEST(SendWindow, NoAnswerCutsAGapShort) {
  SendWindow window;
  const Instant now(1s);
  window.NoteSent(now);
  EXPECT_EQ(window.ClosedUntil({.held_bytes = 100}, 0ms, 30ms), now + 30ms);
  EXPECT_EQ(window.ClosedUntil({.holds_a_read = true}, 0ms, 30ms), now + 20ms);
  EXPECT_LE(window.ClosedUntil({.held_bytes = 100'000}, 0ms, 30ms), now) << "the packet is full";
}

TEST(GapBetweenPackets, TakesALongQueueAndManyServers) {
  EXPECT_EQ(GapBetweenPackets(1ms, 60), 0ms);
  EXPECT_EQ(GapBetweenPackets(1s, 6), 0ms);
  EXPECT_EQ(GapBetweenPackets(3ms, 60), 12ms);
  EXPECT_EQ(GapBetweenPackets(1s, 18), 7ms);
  EXPECT_EQ(GapBetweenPackets(1s, 1000), 35ms);
}

TEST(Queueing, OneSlowPeerInThreeDoesNotRaiseIt) {
  Queueing queueing;
  for (int i = 0; i < 900; ++i) queueing.Note(i % 3 == 0 ? 100ms : 100us);
  EXPECT_LT(queueing.usual(), 150us);
  for (int i = 0; i < 100; ++i) queueing.Note(5ms);
  EXPECT_GT(queueing.usual(), 4ms);
}

}  // namespace
}  // namespace gimbal::client
