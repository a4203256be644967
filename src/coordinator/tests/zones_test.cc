// Servers that fail together: those of a zone or, without zones, those with neighbouring addresses.

#include <gmock/gmock.h>

#include <algorithm>

#include "coordinator/tests/balance_rig.h"

namespace gimbal::coordination {
namespace {

class Zones : public Balance {
 protected:
  std::vector<std::string> Risks() {
    Run(2s);
    std::vector<std::string> risks;
    for (const ZoneStatus& zone : admin().Status().zones) risks.push_back(zone.risk);
    return risks;
  }

  // The fewest neighbouring addresses that have every copy of some tablet.
  int NarrowestTablet() {
    int narrowest = INT_MAX;
    for (const Tablet& tablet : map().tablets()) {
      std::vector<int> places;
      for (const NodeId member : tablet.members) {
        const std::string& host = map().FindServer(member.server)->host;
        places.push_back(std::stoi(host.substr(host.rfind('.') + 1)));
      }
      narrowest = std::min(narrowest, std::ranges::max(places) - std::ranges::min(places) + 1);
    }
    return narrowest;
  }
};

TEST_F(Zones, TheStatusSaysWhetherTheOthersHaveTheMemory) {
  zones_ = 3;
  memory_budget_ = kSlotCount * bytes_per_slot_ / 3 * 100 / 58;
  Form(9);
  EXPECT_THAT(Risks(), testing::ElementsAre("", "", ""));
  bytes_per_slot_ = bytes_per_slot_ * 62 / 58;
  EXPECT_THAT(Risks(), testing::Each("the others lack the memory for three copies"));
}

TEST_F(Zones, ThreeServersMustBeLeft) {
  zones_ = 3;
  Form(4);
  EXPECT_THAT(Risks(),
              testing::UnorderedElementsAre("", "", "fewer than three servers would be left"));
}

TEST_F(Zones, HalfOfTheServersMustBeLeft) {
  zones_ = 2;
  Form(7);
  EXPECT_THAT(Risks(), testing::UnorderedElementsAre("", "it has over half of the servers"));
}

TEST_F(Zones, ASingleZoneHasEveryCopy) {
  zones_ = 1;
  Form(5);
  EXPECT_THAT(Risks(), testing::ElementsAre("it has every copy of 16384 slots"));
}

// Six servers in three zones, each restarted in turn as a StatefulSet's are.
class RollingZones : public Zones {
 protected:
  void SetUp() override {
    zones_ = 3;
    Form(6);
    SwitchOn();
  }

  bool EverShareAZoneWithin(Duration duration) {
    return RunUntil([&] { return !ZonesAreApart(); }, duration);
  }

  Server& StartAgain(const std::string& name) {
    const std::string zone = server(name).info.zone;
    Server& next = AddServer(name);
    next.info.zone = zone;
    return next;
  }

  // Restarts s1 empty, and holds up a step that gives it a copy. Returns a member of that tablet
  // whose zone has no other.
  std::string MemberBesideAStep() {
    Kill("s1");
    Run(1s);
    EXPECT_TRUE(Heals());
    StartAgain("s1").fills = false;
    const auto has_four = [](const Tablet& tablet) { return tablet.members.size() == 4; };
    EXPECT_TRUE(RunUntil([&] { return std::ranges::any_of(map().tablets(), has_four); }, 30s));
    Run(100ms);
    const Tablet& tablet = *std::ranges::find_if(map().tablets(), has_four);
    const NodeId member = *std::ranges::find_if(tablet.members, [&](NodeId node) {
      return servers_[node.server].info.zone != server("s1").info.zone;
    });
    return servers_[member.server].info.name;
  }

  void ExpectApartWithout(const std::string& name) {
    EXPECT_FALSE(EverShareAZoneWithin(2s));
    EXPECT_TRUE(ServesWithout({name}));
    server("s1").fills = true;
    EXPECT_TRUE(Heals());
  }
};

TEST_F(RollingZones, AStopDuringAStepOfTheBalancerKeepsThree) {
  const std::string member = MemberBesideAStep();
  server(member).leaving = true;
  ExpectApartWithout(member);
}

TEST_F(RollingZones, ACrashDuringAStepOfTheBalancerKeepsThree) {
  const std::string member = MemberBesideAStep();
  Kill(member);
  ExpectApartWithout(member);
}

TEST_F(RollingZones, ARollAndACrashKeepThreeAtEveryMoment) {
  for (const char* name : {"s6", "s5", "s4", "s3", "s2", "s1"}) {
    server(name).leaving = true;
    ASSERT_FALSE(EverShareAZoneWithin(1s)) << name;
    for (auto& [unused, server] : servers_) server.fills = true;
    ASSERT_FALSE(EverShareAZoneWithin(2s)) << name;
    ASSERT_TRUE(Healthy() && ServesWithout({name})) << name;
    Kill(name);
    // The balancer begins to fill it, and is still at that when the next one stops.
    StartAgain(name).fills = false;
    ASSERT_FALSE(EverShareAZoneWithin(10s)) << name;
  }
  Kill("s1");
  EXPECT_FALSE(EverShareAZoneWithin(2s));
  StartAgain("s1");
  EXPECT_FALSE(EverShareAZoneWithin(30s));
  EXPECT_TRUE(Heals());
}

// No server of that zone can have the copy, which is no reason not to be healthy.
TEST_F(RollingZones, CopiesPartAgainAfterALinkBrokeBesideAStop) {
  server("s1").leaving = true;
  Run(2s);
  for (const char* other : {"s2", "s3", "s5", "s6"}) Cut("s4", other);
  ASSERT_TRUE(EverShareAZoneWithin(5s));
  ASSERT_TRUE(Heals());
  EXPECT_FALSE(ZonesAreApart());

  MendCuts();
  Kill("s1");
  StartAgain("s1");
  EXPECT_TRUE(RunUntil([&] { return Healthy() && ZonesAreApart(); }, 30s));
  EXPECT_FALSE(EverShareAZoneWithin(30s));
}

TEST_F(Zones, WithoutAnyNoTenNeighboursHaveEveryCopyOfATablet) {
  for (int i = 1; i <= 66; ++i) hosts_[fmt::format("s{}", i)] = fmt::format("10.0.0.{}", i);
  share_one_map_ = true;
  Form(60);
  EXPECT_THAT(Risks(), testing::IsEmpty());
  EXPECT_GT(NarrowestTablet(), 10);

  for (const char* name : {"s1", "s30", "s60"}) {
    Kill(name);
    Run(1s);
    ASSERT_TRUE(Heals());
  }
  EXPECT_GT(NarrowestTablet(), 10);

  for (int i = 61; i <= 66; ++i) AddServer(fmt::format("s{}", i));
  SwitchOn();
  Run(20s);
  ASSERT_GT(StatusOf("s66").copies, 0);
  EXPECT_GT(NarrowestTablet(), 10);
}

// The last filler decides when a repair ends.
TEST_F(Zones, AnEmptyServerTakesOnlyItsShareOfARepair) {
  zones_ = 3;
  shards_ = 4;
  memory_budget_ = uint64_t{32} << 30;
  bytes_per_slot_ = 2'500'000;
  Form(21);
  const Server& empty = AddServer("s22");
  Run(5s);
  for (auto& [id, server] : servers_) server.fills = false;
  const auto is_beside = [&](const auto& other) {
    return other.second.info.zone == empty.info.zone;
  };
  Kill(std::ranges::find_if(servers_, is_beside)->second.info.name);
  Run(5s);

  std::map<ServerId, size_t> slots;
  size_t all = 0;
  for (const Tablet& tablet : map().tablets()) {
    for (const NodeId filler : tablet.filling) {
      slots[filler.server] += tablet.slots.Size();
      all += tablet.slots.Size();
    }
  }
  EXPECT_NEAR(all, kCopies * kSlotCount / 21, 30);
  EXPECT_TRUE(slots.contains(empty.info.id));
  for (const auto& [id, share] : slots) EXPECT_LE(share, all / 4) << map().FindServer(id)->name;
}

class SlowFillers : public Zones {
 protected:
  // Returns one filler. It gets so far with each tablet, and the others nowhere yet.
  Server& BeginARepair(size_t slots_filled) {
    zones_ = 3;
    shards_ = 4;
    memory_budget_ = uint64_t{32} << 30;
    bytes_per_slot_ = 2'500'000;
    Form(21);
    Run(5s);
    for (auto& [id, server] : servers_) server.fills = false;
    Kill("s1");
    Run(10s);
    Server& slow = servers_.at(std::ranges::find_if(map().tablets(), IsFilled)->filling[0].server);
    slow.slots_filled = slots_filled;
    return slow;
  }

  void LetAllFinishBut(const Server& slow) {
    for (auto& [id, server] : servers_) server.fills = id != slow.info.id;
    Run(10s);
  }

  static bool IsFilled(const Tablet& tablet) { return !tablet.filling.empty(); }
};

TEST_F(SlowFillers, OneThatIsFarBehindLosesItsShareOnceTheOthersHaveFinished) {
  const Server& slow = BeginARepair(/*slots_filled=*/1);
  const size_t copied = slots_copied_;
  Run(10s);
  EXPECT_EQ(slots_copied_, copied);
  LetAllFinishBut(slow);
  EXPECT_TRUE(Healthy());
  EXPECT_TRUE(ZonesAreApart());
}

TEST_F(SlowFillers, OneThatIsHalfWayKeepsIt) {
  const Server& slow = BeginARepair(/*slots_filled=*/kSlotCount / 21 / 4 / 2);
  const size_t copied = slots_copied_;
  LetAllFinishBut(slow);
  EXPECT_FALSE(Healthy());
  EXPECT_EQ(slots_copied_, copied);
}

// The zone's servers never finish a copy, so the number under way is the balancer's limit.
TEST_F(Zones, AmongRequestsOneThatReturnsIsFilledAFewCopiesAtATime) {
  zones_ = 3;
  requests_ = [](Slot) { return 10; };
  Form(30);
  SwitchOn();
  for (auto& [id, server] : servers_) server.running = server.info.zone != "z0";
  Run(10s);
  ASSERT_TRUE(Healthy());
  for (auto& [id, server] : servers_) server.fills = std::exchange(server.running, true);
  const auto count_copies = [&] {
    Run(10s);
    return std::ranges::count_if(map().tablets(),
                                 [](const Tablet& tablet) { return !tablet.filling.empty(); });
  };
  EXPECT_THAT(count_copies(), testing::AllOf(testing::Ge(4), testing::Le(6)));
  requests_ = [](Slot) { return 0; };
  EXPECT_GE(count_copies(), 10);

  for (auto& [id, server] : servers_) server.fills = true;
  Run(30s);
  EXPECT_TRUE(ZonesAreApart());
}

}  // namespace
}  // namespace gimbal::coordination
