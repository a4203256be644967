// The balancer against a model of what shards spend their time on. See
// journal/balancing-by-busy-time.md.

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <tuple>

#include "coordinator/placement/proposal.h"
#include "coordinator/tests/rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

constexpr uint32_t kReadsPerSlot = 400;

class BusyTime : public Rig {
 protected:
  // An even load of one write in nine requests keeps ordinary shards about a third busy, and twice
  // that is what Wake() brings.
  void FormUnderLoad(size_t servers, uint16_t shards, size_t coordinators = 1) {
    shards_ = shards;
    requests_ = [](Slot) { return kReadsPerSlot; };
    mix_.writes_per_read = 1.0 / 8;
    mix_.time_of_a_read = 0.1 * servers * shards / kSlotCount / kReadsPerSlot;
    Form(servers, coordinators);
    ASSERT_TRUE(Call([&](auto done) { admin().SetBalancer(true, done); }).ok());
  }

  // The region gets as many requests again as the whole cluster had.
  void Wake(SlotRange region) {
    const auto more = static_cast<uint32_t>(kReadsPerSlot * kSlotCount / region.Size());
    requests_ = [=](Slot slot) { return kReadsPerSlot + (region.Contains(slot) ? more : 0); };
  }

  void SlowEveryOtherServer() {
    for (auto& [id, server] : servers_) server.slowness = 1 + static_cast<uint64_t>(id) % 2;
  }

  // The busiest shard over the mean. Batching would make both look closer than this.
  double Peak() {
    std::vector<double> all;
    for (const auto& [id, server] : servers_) {
      std::ranges::copy(DemandOn(server), std::back_inserter(all));
    }
    return std::ranges::max(all) * all.size() / std::accumulate(all.begin(), all.end(), 0.0);
  }

  struct Changes {
    // Ranges that were given other members, and those among them that were given another owner.
    size_t steps = 0;
    size_t owners = 0;
  };

  Changes RunAndCount(Duration duration) {
    Changes changes;
    for (; duration > Duration{}; duration -= 250ms) {
      const ClusterMap before = map();
      Run(250ms);
      for (const Tablet& tablet : map().tablets()) {
        const Nodes& old = FinalMembers(*before.FindTablet(tablet.slots.first));
        changes.steps += old != FinalMembers(tablet);
        changes.owners += old.front() != FinalMembers(tablet).front();
      }
    }
    return changes;
  }
};

// The share of reads that are multiplexed.
class Clients : public BusyTime, public WithParamInterface<double> {};
INSTANTIATE_TEST_SUITE_P(Multiplexed, Clients, Values(0, 0.5, 1));

TEST_P(Clients, AWakingRegionIsSpreadInFewStepsAndNoiseMovesNothing) {
  mix_ = {.multiplexed = GetParam(), .noise = 0.1};
  FormUnderLoad(12, 4);
  EXPECT_EQ(RunAndCount(20s).steps, 0);
  Wake({1000, 1499});
  EXPECT_GT(Peak(), 1.5);
  EXPECT_LT(RunAndCount(40s).steps, 3 * 12 * 4);
  EXPECT_LT(Peak(), 1.2);
  Run(20s);
  EXPECT_EQ(RunAndCount(60s).steps, 0);
}

TEST_F(BusyTime, HotSlotsThatNoShardHasRoomForAreSpreadToo) {
  FormUnderLoad(12, 4);
  Wake({1000, 1052});
  Run(60s);
  EXPECT_LT(Peak(), 1.2);
  EXPECT_EQ(RunAndCount(30s).steps, 0);
}

TEST_F(BusyTime, NewServersGetTheirShareOfTheDataUnderHeavyWrites) {
  FormUnderLoad(3, 1);
  mix_.writes_per_read = 1;
  mix_.time_of_a_read /= 3;
  Run(5s);
  AddServer("n1").slowness = 1.3;
  AddServer("n2");
  Run(60s);
  for (const ServerStatus& server : admin().Status().servers) {
    EXPECT_LT(server.memory_used, 1.15 * kCopies * kSlotCount * bytes_per_slot_ / 5);
  }
  EXPECT_LT(Peak(), 1.2);
  EXPECT_EQ(RunAndCount(30s).steps, 0);
}

TEST_F(BusyTime, SlowServersGetLessWorkAndANewCoordinatorLeavesItSo) {
  mix_.noise = 0.1;
  FormUnderLoad(8, 2, /*coordinators=*/2);
  SlowEveryOtherServer();
  Run(90s);
  EXPECT_LT(Peak(), 1.2);
  // The estimates go on getting better, which may take a last shard out of the band.
  EXPECT_LE(RunAndCount(30s).steps, 2);

  Active()->running = false;
  ASSERT_TRUE(RunUntil([&] { return Active() != nullptr; }));
  EXPECT_EQ(RunAndCount(30s).steps, 0);
}

TEST_F(BusyTime, AMoveLeavesTheTargetsShardsEquallyBusy) {
  FormUnderLoad(8, 4);
  ASSERT_TRUE(Call([&](auto done) { admin().SetBalancer(false, done); }).ok());
  // The range's requests are in its first quarter, and one of the target's shards is busy already.
  const SlotRange range = TabletAt(0).slots;
  const Server& target = server(Outsider(0));
  const SlotRange hot = PartOf(range, 0, 4);
  const SlotRange warm =
      std::ranges::find(map().tablets(), NodeId{target.info.id}, &Tablet::Owner)->slots;
  requests_ = [=](Slot slot) {
    return kReadsPerSlot * (hot.Contains(slot) ? 60 : warm.Contains(slot) ? 5 : 1);
  };
  Run(10s);
  EndOf(*StartMove({range, target.info.name}));
  const auto [least, most] = std::ranges::minmax(DemandOn(target));
  EXPECT_LT(most, 1.3 * least);
}

// The share of reads that are multiplexed, the slots of the region, and whether servers differ.
class FullSize : public BusyTime, public WithParamInterface<std::tuple<double, int, bool>> {};
INSTANTIATE_TEST_SUITE_P(Cases, FullSize, Combine(Values(0, 0.5, 1), Values(500, 2000), Bool()));

// An experiment of some minutes, which prints the journal's table. Three billion records are on 90
// servers of five shards. Run it with --gtest_also_run_disabled_tests.
TEST_P(FullSize, DISABLED_ARegionWakes) {
  const auto [multiplexed, slots, servers_differ] = GetParam();
  mix_ = {.multiplexed = multiplexed, .noise = 0.1};
  bytes_per_slot_ = 42'000'000;
  memory_budget_ = uint64_t{32} << 30;
  fill_rate_ = 150e6;
  FormUnderLoad(90, 5);
  if (servers_differ) SlowEveryOtherServer();
  const size_t steps_before = RunAndCount(servers_differ ? 90s : 10s).steps;
  std::string line = fmt::format("before: {:.2f} after {} steps; peak", Peak(), steps_before);

  Wake({1000, static_cast<Slot>(999 + slots)});
  slots_copied_ = 0;
  coordinator_time_ = longest_turn_ = {};
  Changes changes;
  for (int i = 0; i < 4; ++i) {
    line += fmt::format(" {:.2f}", Peak());
    const Changes more = RunAndCount(15s);
    changes = {changes.steps + more.steps, changes.owners + more.owners};
  }
  EXPECT_LT(Peak(), 1.2);
  line += fmt::format(" {:.2f}; {} steps, {} owners, {:.0f} GB; {:.2f} cores, turn {} ms", Peak(),
                      changes.steps, changes.owners, slots_copied_ * bytes_per_slot_ / 1e9,
                      Seconds(coordinator_time_) / 60, longest_turn_ / 1ms);
  const size_t steps_after = RunAndCount(30s).steps;
  fmt::print("{}; then {} steps, {:.2f}\n", line, steps_after, Peak());
}

}  // namespace
}  // namespace gimbal::coordination
