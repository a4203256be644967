#include "node/coordinator/address_check.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <set>
#include <thread>

namespace gimbal {
namespace {

TEST(AddressCheck, EveryServerIsDialledThoughAllDialsFail) {
  constexpr size_t kServers = 70;
  MapUpdate update{.cluster = 1, .to = 1};
  for (uint64_t id = 1; id <= kServers; ++id) {
    // Nothing listens at so low a port.
    update.servers.push_back({.id = ServerId{id}, .host = "127.0.0.1", .port = 1});
  }
  ClusterMap map;
  ASSERT_TRUE(map.Apply(update));

  AddressCheck check;
  std::set<ServerId> dialled;
  for (Instant now{1h}; now < Instant{1h + 5s}; now += 50ms) {
    check.Look(map, now, [&](ServerId id, bool /*reached*/) { dialled.insert(id); });
  }
  EXPECT_EQ(dialled.size(), kServers);
}

// Two servers whose hosts are two names for the one place at which something listens.
class TwoNames : public testing::Test {
 protected:
  static constexpr ServerId kFirst{1};
  static constexpr ServerId kSecond{2};
  using Outcomes = std::map<ServerId, bool>;

  void Put(ServerId id, ServerState state, const char* first_host = "127.0.0.1") {
    MapUpdate update{.cluster = 1, .from = map_.version(), .to = map_.version() + 1};
    update.servers.push_back({.id = id,
                              .name = id == kFirst ? "a" : "b",
                              .host = id == kFirst ? first_host : "127.1",
                              .port = static_cast<uint16_t>(listener_.LocalPort() - 1),
                              .state = state});
    ASSERT_TRUE(map_.Apply(update));
  }

  void BelieveTheFirst() {
    Put(kFirst, ServerState::kUp);
    ASSERT_TRUE(map_.Apply({.cluster = 1,
                            .from = map_.version(),
                            .to = map_.version() + 1,
                            .tablets = {{kAllSlots, Epoch{1}, {NodeId{kFirst, 0}}}}}));
    ASSERT_TRUE(ComesTo({{kFirst, true}}));
  }

  // The first has tablets, so it alone is believed.
  void BlameTheSecond() {
    ASSERT_NO_FATAL_FAILURE(BelieveTheFirst());
    Put(kSecond, ServerState::kUp);
    ASSERT_TRUE(ComesTo({{kFirst, true}, {kSecond, false}}));
  }

  // Time passes as the connections, and the look-up of a name, allow.
  bool ComesTo(const Outcomes& wanted, int looks = 20'000) {
    for (int i = 0; i < looks && outcomes_ != wanted; ++i, now_ += 50ms) {
      check_.Look(map_, now_, [&](ServerId id, bool reached) { outcomes_[id] = reached; });
      std::this_thread::sleep_for(1ms);
    }
    return outcomes_ == wanted;
  }

  Socket listener_ = *Socket::Listen({"127.0.0.1", 0});
  ClusterMap map_;
  AddressCheck check_;
  Instant now_{1h};
  Outcomes outcomes_;
};

TEST_F(TwoNames, NeitherIsBelievedUntilTheOtherHasGone) {
  Put(kFirst, ServerState::kUp);
  ASSERT_TRUE(ComesTo({{kFirst, true}}));
  Put(kSecond, ServerState::kUp);
  ASSERT_TRUE(ComesTo({{kFirst, false}, {kSecond, false}}));
  Put(kFirst, ServerState::kDown);
  EXPECT_TRUE(ComesTo({{kFirst, false}, {kSecond, true}}));
}

// Another host in the map stands for another answer from the name server.
TEST_F(TwoNames, TheSecondIsBelievedOnceTheFirstsNameLeadsElsewhere) {
  ASSERT_NO_FATAL_FAILURE(BlameTheSecond());
  const auto elsewhere = Socket::Listen({"127.0.0.2", listener_.LocalPort()});
  ASSERT_TRUE(elsewhere.ok());
  Put(kFirst, ServerState::kUp, "127.0.0.2");
  EXPECT_TRUE(ComesTo({{kFirst, true}, {kSecond, true}}));
}

TEST_F(TwoNames, TheSecondStaysBlamedWhileTheFirstsNameLeadsNowhere) {
  ASSERT_NO_FATAL_FAILURE(BlameTheSecond());
  Put(kFirst, ServerState::kUp, "127.0.0.3");
  EXPECT_TRUE(ComesTo({{kFirst, false}, {kSecond, false}}));
  EXPECT_FALSE(ComesTo({{kFirst, false}, {kSecond, true}}, /*looks=*/200));
  Put(kFirst, ServerState::kUp);
  EXPECT_TRUE(ComesTo({{kFirst, true}, {kSecond, false}}));
}

// A known issue: a repair has given the second a tablet before its address was checked.
TEST_F(TwoNames, OneThatAlreadyHasTabletsIsExpectedToFailToBeNoticed) {
  ASSERT_NO_FATAL_FAILURE(BelieveTheFirst());
  Put(kSecond, ServerState::kUp);
  ASSERT_TRUE(
      map_.Apply({.cluster = 1,
                  .from = map_.version(),
                  .to = map_.version() + 1,
                  .tablets = {{kAllSlots, Epoch{2}, {NodeId{kFirst, 0}, NodeId{kSecond, 0}}}}}));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(ComesTo({{kFirst, true}, {kSecond, true}})), "");
}

}  // namespace
}  // namespace gimbal
