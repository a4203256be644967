#include "node/coordinator/address_check.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "io/peer/mesh.h"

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

  EventLoop loop;
  AddressCheck check(loop, {});
  std::set<ServerId> dialled;
  for (Instant now{1h}; now < Instant{1h + 5s}; now += 50ms) {
    check.Look(map, now, [&](ServerId id, bool /*reached*/) { dialled.insert(id); });
  }
  EXPECT_EQ(dialled.size(), kServers);
}

// Two servers whose hosts are two names for the place at which the first listens.
class TwoNames : public testing::Test, public Mesh::Node {
 protected:
  static constexpr ServerId kFirst{1};
  static constexpr ServerId kSecond{2};
  using Outcomes = std::map<ServerId, bool>;

  void Put(ServerId id, ServerState state, const char* first_host = "127.0.0.1") {
    MapUpdate update{.cluster = 1, .from = map_.version(), .to = map_.version() + 1};
    update.servers.push_back({.id = id,
                              .name = id == kFirst ? "a" : "b",
                              .host = id == kFirst ? first_host : "127.1",
                              .port = static_cast<uint16_t>(port_ - 1),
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

  // Only the first answers.
  void BlameTheSecond() {
    ASSERT_NO_FATAL_FAILURE(BelieveTheFirst());
    Put(kSecond, ServerState::kUp);
    ASSERT_TRUE(ComesTo({{kFirst, true}, {kSecond, false}}));
  }

  // Time passes as the connections, and the look-up of a name, allow.
  bool ComesTo(const Outcomes& wanted, int looks = 20'000) {
    for (int i = 0; i < looks && outcomes_ != wanted; ++i, now_ += 50ms) {
      check_.Look(map_, now_, [&](ServerId id, bool reached) { outcomes_[id] = reached; });
      loop_.Poll(loop_.Now() + 1ms);
      for (auto& [host, mesh] : listeners_) mesh.Flush();
    }
    return outcomes_ == wanted;
  }

  void OnMessage(NodeId /*from*/, const Message& /*message*/) override {}
  std::optional<Address> Locate(NodeId /*peer*/) override { return std::nullopt; }

  void Listen(ServerId id, const std::string& host) {
    listeners_.erase(host);
    auto socket = Socket::Listen({host, port_});
    ASSERT_TRUE(socket.ok());
    port_ = socket->LocalPort();
    listeners_.try_emplace(host, loop_, NodeId{id}, *std::move(socket), *this, security_);
  }
  void SetUp() override { Listen(kFirst, "127.0.0.1"); }

  const PeerSecurity security_{"a secret"};
  EventLoop loop_;
  uint16_t port_ = 0;
  std::map<std::string, Mesh> listeners_;
  ClusterMap map_;
  AddressCheck check_{loop_, security_};
  Instant now_{1h};
  Outcomes outcomes_;
};

TEST_F(TwoNames, OnlyTheOneThatAnswersIsBelieved) {
  Put(kFirst, ServerState::kUp);
  Put(kSecond, ServerState::kUp);
  ASSERT_TRUE(ComesTo({{kFirst, true}, {kSecond, false}}));
  Put(kFirst, ServerState::kDown);
  EXPECT_FALSE(ComesTo({{kFirst, true}, {kSecond, true}}, /*looks=*/200));
}

// Another host in the map stands for another answer from the name server.
TEST_F(TwoNames, TheSecondIsBelievedOnceTheFirstsNameLeadsElsewhere) {
  ASSERT_NO_FATAL_FAILURE(BlameTheSecond());
  ASSERT_NO_FATAL_FAILURE(Listen(kFirst, "127.0.0.2"));
  ASSERT_NO_FATAL_FAILURE(Listen(kSecond, "127.0.0.1"));
  Put(kFirst, ServerState::kUp, "127.0.0.2");
  EXPECT_TRUE(ComesTo({{kFirst, true}, {kSecond, true}}));
}

TEST_F(TwoNames, TheSecondStaysBlamedWhileTheFirstsNameLeadsNowhere) {
  Put(kFirst, ServerState::kUp, "127.0.0.3");
  Put(kSecond, ServerState::kUp);
  EXPECT_TRUE(ComesTo({{kFirst, false}, {kSecond, false}}));
  EXPECT_FALSE(ComesTo({{kFirst, false}, {kSecond, true}}, /*looks=*/200));
  Put(kFirst, ServerState::kUp);
  EXPECT_TRUE(ComesTo({{kFirst, true}, {kSecond, false}}));
}

// A repair has given the second a tablet before its address was checked.
TEST_F(TwoNames, OneThatAlreadyHasTabletsIsNoticed) {
  ASSERT_NO_FATAL_FAILURE(BelieveTheFirst());
  Put(kSecond, ServerState::kUp);
  ASSERT_TRUE(
      map_.Apply({.cluster = 1,
                  .from = map_.version(),
                  .to = map_.version() + 1,
                  .tablets = {{kAllSlots, Epoch{2}, {NodeId{kFirst, 0}, NodeId{kSecond, 0}}}}}));
  EXPECT_TRUE(ComesTo({{kFirst, true}, {kSecond, false}}));
  EXPECT_FALSE(ComesTo({{kFirst, true}, {kSecond, true}}, /*looks=*/200));
}

}  // namespace
}  // namespace gimbal
