// Where a request goes while its slot changes hands.

#include "shard/serving_testing.h"

namespace gimbal {
namespace {

// A server that has been started again before its last incarnation was declared down.
class RestartedShardTest : public testing::Test, Clock, Outbox {
 protected:
  // Server 1 had this shard's address, and server 2 shares its machine.
  void MakeOwner(uint64_t owner) {
    const MapVersion version = version_++;
    const Nodes members{{ServerId{owner}}, {ServerId{3}}, {ServerId{4}}};
    const MapUpdate map{.cluster = 1,
                        .from = version,
                        .to = version_,
                        .servers = {{.id = ServerId{1}, .host = "h1", .port = 7000},
                                    {.id = ServerId{2}, .host = "h1", .port = 7100},
                                    {.id = ServerId{3}, .host = "h3", .port = 7000},
                                    {.id = ServerId{4}, .host = "h4", .port = 7000}},
                        .tablets = {{kAllSlots, static_cast<Epoch>(version_), members}}};
    shard_.OnMessage(NodeId::Coordinator(0), map);
    shard_.FinishTurn(Now(), [] {});
    shard_.RunQueuedRequests();
  }

  Instant Now() const override { return Instant{1h}; }
  WallMs WallNow() const override { return 1; }
  void Send(NodeId /*to*/, const Message& /*message*/) override {}

  MapVersion version_ = 0;
  MemoryPool pool_{64 * kMiB, MemoryPool::Backing::kHeap};
  Shard shard_{{.server = {.id = ServerId{9}, .host = "h1", .port = 7000}}, *this, *this, pool_};
};

TEST_F(RestartedShardTest, HoldsARequestInsteadOfRedirectingItToItsOwnAddress) {
  MakeOwner(1);
  Client client(shard_);
  client.Send("GET k\r\n");
  EXPECT_EQ(client.output, "");
  MakeOwner(2);
  EXPECT_EQ(client.output, "-MOVED 7629 h1:7100\r\n");
}

TEST_F(ServingTest, AShardAnswersUntilTheSiblingThatIsToOwnItsSlotsHasSealedIt) {
  ASSERT_EQ(Ask("SET k v\r\n"), "+OK\r\n");
  is_cut_off_ = true;
  Tablet proposal{kAllSlots, Epoch{2}, {{ServerId{1}, 1}, {ServerId{2}}, {ServerId{3}}}};
  proposal.history = {{kAllSlots, Epoch{1}, {{ServerId{1}}, {ServerId{2}}, {ServerId{3}}}}};
  Publish({.cluster = 1, .from = 1, .to = 2, .tablets = {proposal}});
  EXPECT_EQ(Ask("GET k\r\n"), "$1\r\nv\r\n");
}

}  // namespace
}  // namespace gimbal
