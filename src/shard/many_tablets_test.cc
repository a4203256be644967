// What a shard with thousands of tablets sends, which must fit through a slow link.

#include <gtest/gtest.h>

#include <utility>
#include <vector>

#include "shard/shard.h"
#include "wire/codec.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// The shard backs up every tablet, and the test plays their owner.
class ManyTabletsTest : public testing::Test, Clock, Outbox {
 protected:
  static constexpr size_t kTablets = 2048;
  static constexpr NodeId kOwner{ServerId{2}};

  ManyTabletsTest() {
    const Nodes members{kOwner, shard_.id(), {ServerId{3}}};
    MapUpdate map{.cluster = 1, .to = 1};
    for (const NodeId member : members) map.servers.push_back({.id = member.server});
    for (size_t first = 0, size = kSlotCount / kTablets; first < kSlotCount; first += size) {
      const SlotRange slots{static_cast<Slot>(first), static_cast<Slot>(first + size - 1)};
      map.tablets.push_back({slots, Epoch{1}, members});
    }
    shard_.OnMessage(NodeId::Coordinator(0), map);
    for (const Tablet& tablet : map.tablets) {
      shard_.OnMessage(kOwner, Install{{tablet.slots, tablet.epoch}, members, {{tablet.slots}}});
    }
  }

  // Returns the pings that the owner was sent meanwhile.
  std::vector<Ping> Run(Duration time) {
    for (const Instant until = now_ + time; now_ < until; now_ += 1ms) {
      shard_.FinishTurn(now_, [] {});
    }
    return std::exchange(pings_, {});
  }

  void Answer(const Ping& ping) {
    shard_.OnMessage(kOwner, Pong{.ping_sent_at = ping.sent_at, .promised = ping.tablets});
  }

  static size_t TabletsListed(const std::vector<Ping>& pings) {
    size_t tablets = 0;
    for (const Ping& ping : pings) tablets += ping.tablets.size();
    return tablets;
  }

  // The owner commits one large entry of the tablet with this number, or only sends it.
  void Commit(size_t tablet, Version through = Next(StartOf(Epoch{1}))) {
    constexpr size_t kSize = kSlotCount / kTablets;
    const SlotRange slots{static_cast<Slot>(tablet * kSize),
                          static_cast<Slot>(tablet * kSize + kSize - 1)};
    const Version version = Next(StartOf(Epoch{1}));
    std::string record;
    AppendRecord({{"k"}, std::string(kMiB, 'v'), version}, record);
    shard_.OnMessage(
        kOwner,
        Append{{slots, Epoch{1}}, through, StartOf(Epoch{1}), {{slots.first, version, record}}});
  }

  void Hear(NodeId from, const Message& message) { shard_.OnMessage(from, message); }
  size_t Records() const { return shard_.TakeVitals().records; }
  bool WantsATurn() const { return shard_.NextDeadline() <= now_; }
  bool IsATickDue() const { return shard_.tablets().NextDeadline() <= now_; }

  std::vector<Report> reports_;
  size_t acks_ = 0;

 private:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 1; }
  void Send(NodeId to, const Message& message) override {
    const auto* ping = std::get_if<Ping>(&message);
    if (ping != nullptr && to == kOwner) pings_.push_back(*ping);
    if (const auto* report = std::get_if<Report>(&message)) reports_.push_back(*report);
    if (std::holds_alternative<Ack>(message)) ++acks_;
  }

  Instant now_{1h};
  std::vector<Ping> pings_;
  MemoryPool pool_{1024 * kMiB, MemoryPool::Backing::kHeap};
  Shard shard_{{.server = {.id = ServerId{1}}}, *this, *this, pool_};
};

TEST_F(ManyTabletsTest, PingsGoOnButTheTabletsAreNotListedAgainUntilThePeerAnswers) {
  const std::vector<Ping> pings = Run(10 * kPingInterval);
  EXPECT_GE(pings.size(), 10);
  EXPECT_EQ(TabletsListed(pings), kTablets);
  Answer(pings.front());
  EXPECT_EQ(TabletsListed(Run(1ms)), kTablets);
}

TEST_F(ManyTabletsTest, AListThatWasLostIsSentAgainWhenALaterPingIsAnswered) {
  Answer(Run(2 * kPingInterval).back());
  EXPECT_EQ(TabletsListed(Run(1ms)), kTablets);
}

TEST_F(ManyTabletsTest, ReportsGoOnButTheirListsAreHeldToARate) {
  Run(3s);
  size_t with_lists = 0;
  uint64_t latest = 0;
  for (const Report& report : reports_) {
    if (report.replicas.empty()) {
      EXPECT_EQ(report.lists_as_of, latest);
    } else {
      EXPECT_EQ(report.replicas.size(), kTablets);
      latest = report.sequence;
      ++with_lists;
    }
  }
  EXPECT_GE(reports_.size(), 30);
  EXPECT_GE(with_lists, 5);
  EXPECT_LE(EncodedBytes(reports_), 3'200'000);
}

TEST_F(ManyTabletsTest, AHandoverDoesNotMakeEveryReplicaTickMoreOften) {
  // Its other members never answer, so this handover goes on.
  const SlotRange last{kSlotCount - kSlotCount / kTablets, kSlotCount - 1};
  Hear(NodeId::Coordinator(0),
       MapUpdate{.cluster = 1,
                 .from = 1,
                 .to = 2,
                 .tablets = {{last, Epoch{2}, {{ServerId{1}}, kOwner, {ServerId{3}}}}}});
  // A backup goes on asking about an entry that it has not seen committed.
  Commit(0, StartOf(Epoch{1}));
  Run(1ms);
  acks_ = 0;
  size_t ticks = 0;
  for (int ms = 0; ms < 1000; ++ms) {
    ticks += IsATickDue() ? 1 : 0;
    Run(1ms);
  }
  EXPECT_GE(ticks, 20);
  EXPECT_LE(ticks, 55);
  EXPECT_GE(acks_, 15);
  EXPECT_LE(acks_, 20);
}

TEST_F(ManyTabletsTest, LargeCommitsOfManyTabletsAreAppliedOverSeveralTurns) {
  constexpr size_t kCommits = 40;
  for (size_t tablet = 0; tablet < kCommits; ++tablet) Commit(tablet);
  for (size_t before = 0; before < kCommits; before = Records()) {
    ASSERT_TRUE(WantsATurn());
    Run(1ms);
    ASSERT_GT(Records(), before);
    ASSERT_LE(Records(), before + 6);
  }
}

}  // namespace
}  // namespace gimbal
