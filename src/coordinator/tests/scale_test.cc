// The map of a large cluster through days of shifting load, and a cluster of a thousand servers.
// See journal/placing-slots-on-servers.md.

#include <fmt/format.h>

#include <random>

#include "coordinator/tests/balance_rig.h"

namespace gimbal::coordination {
namespace {

class Scale : public Balance {
 protected:
  // 64 KB of CLUSTER SLOTS.
  static constexpr size_t kRangesMax = 250;
  static constexpr uint32_t kReadsPerWrite = 8;
  static constexpr uint32_t kReadsPerSlot = 360;
  // Longer than any wait of the balancer or of merging.
  static constexpr Duration kRest = 12s;

  void FormLarge(size_t servers) {
    share_one_map_ = true;
    shards_ = 8;
    zones_ = 3;
    bytes_per_slot_ = 11'000'000'000 * servers / kSlotCount;
    memory_budget_ = 64'000'000'000;
    requests_ = [this](Slot slot) {
      return kReadsPerSlot + (hot_.Contains(slot) ? kReadsPerSlot * kSlotCount / hot_.Size() : 0);
    };
    overwrites_ = [this](Slot slot) { return requests_(slot) / kReadsPerWrite; };
    Form(servers);
    SwitchOn();
  }

  double MeanPeersOfAShard() {
    std::set<NodeId> shards;
    std::set<std::pair<NodeId, NodeId>> links;
    for (const Tablet& tablet : map().tablets()) {
      for (const NodeId one : tablet.members) {
        shards.insert(one);
        for (const NodeId other : Without(tablet.members, one)) links.emplace(one, other);
      }
    }
    return 1.0 * links.size() / shards.size();
  }

  // Each day a server crashes and is restarted, one is drained for a while, and six come and go.
  void BeginTheEventOf(size_t hour) {
    const std::string one = fmt::format("s{}", 1 + hour / 24 * 7);
    const auto guest = [&](int i) { return fmt::format("guest{}-{}", hour / 24, i); };
    switch (hour % 24) {
      case 1:
        return Kill(one);
      case 2: {
        const std::string zone = server(one).info.zone;
        AddServer(one).info.zone = zone;
        for (int i = 0; i < 6; ++i) AddServer(guest(i));
        return;
      }
      case 3:
        for (int i = 0; i < 6; ++i) ASSERT_TRUE(Drain(guest(i)).ok());
        return;
      case 12:
        for (int i = 0; i < 6; ++i) Kill(guest(i));
        ASSERT_TRUE(Drain(one).ok());
        return;
      case 13:
        ASSERT_TRUE(Call([&](auto done) { admin().CancelDrain(one, done); }).ok());
        return;
      default:
        return;
    }
  }

  // Each hour another region gets half of all requests. The rest of an hour is skipped once the map
  // has stopped changing.
  void LiveFor(size_t hours) {
    FormLarge(60);
    std::minstd_rand random(1);
    for (size_t hour = 0; hour < hours; ++hour) {
      const size_t width = size_t{400} << random() % 4;
      hot_.first = random() % (kSlotCount - width);
      hot_.last = hot_.first + width - 1;
      BeginTheEventOf(hour);
      for (MapVersion seen = 0, looks = 0;
           std::exchange(seen, map().version()) != map().version();) {
        ASSERT_LT(++looks, 1h / kRest);
        Run(kRest);
      }
      const Peaks peaks = PeakWork();
      fmt::print(
          "hour {}: {} hot slots; {} ranges; {} tablets; busiest server {:.2f}, shard "
          "{:.2f}; fullest {:.2f}; {:.1f} peers a shard; {} slots copied; {} steps among shards\n",
          hour, width, CountRanges(), map().tablets().size(), peaks.server, peaks.shard,
          PeakMemory(), MeanPeersOfAShard(), std::exchange(slots_copied_, 0),
          marks_.erase("coordinator.dealt_within_a_server"));
      EXPECT_LE(CountRanges(), kRangesMax);
      EXPECT_LT(peaks.server, 1.2);
      EXPECT_LT(peaks.shard, 1.4);
    }
  }

  SlotRange hot_ = kAllSlots;
};

TEST_F(Scale, TheMapStaysSmallThroughShiftsAndACrash) { LiveFor(2); }

// It takes minutes. Run it with --gtest_also_run_disabled_tests.
TEST_F(Scale, DISABLED_TheMapStaysSmallForAWeek) { LiveFor(size_t{7} * 24); }

TEST_F(Scale, AThousandServersAllWorkAndLoseAZoneInShortTurns) {
  FormLarge(1000);
  Run(4s);
  EXPECT_EQ(PeakWork().idle_shards, 0);
  EXPECT_LT(PeakWork().server, 1.2);

  for (auto& [id, server] : servers_) server.running = server.info.zone != "z0";
  Run(4s);
  for (const Tablet& tablet : map().tablets()) {
    ASSERT_TRUE(tablet.started);
    for (const NodeId member : tablet.members) ASSERT_TRUE(servers_[member.server].running);
  }
  fmt::print("the longest turn: {} ms of CPU; {} look-ups\n", longest_turn_ / 1ms, most_look_ups_);
  // A walk over all servers for each tablet would make it a thousand.
  EXPECT_LT(most_look_ups_, 100 * map().tablets().size());
}

}  // namespace
}  // namespace gimbal::coordination
