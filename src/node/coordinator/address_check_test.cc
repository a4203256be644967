#include "node/coordinator/address_check.h"

#include <gtest/gtest.h>

#include <set>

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

}  // namespace
}  // namespace gimbal
