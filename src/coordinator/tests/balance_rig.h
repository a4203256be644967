#pragma once

// The rig, with measures of how even the cluster is.

#include <algorithm>
#include <numeric>
#include <ranges>

#include "coordinator/decide/placement.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/tests/rig.h"

namespace gimbal::coordination {

class Balance : public Rig {
 protected:
  void SwitchOn() {
    ASSERT_TRUE(Call([&](auto done) { admin().SetBalancer(true, done); }).ok());
  }
  absl::Status Drain(const std::string& name) {
    return Call([&](auto done) { admin().Drain(name, /*force=*/false, done); });
  }

  // The largest of the live servers' amounts, as a multiple of their mean.
  double Peak(const std::function<double(const ServerStatus&)>& amount) {
    std::vector<double> amounts;
    for (const ServerStatus& server : admin().Status().servers) {
      if (server.info.state == ServerState::kUp) amounts.push_back(amount(server));
    }
    double sum = 0;
    for (const double one : amounts) sum += one;
    return std::ranges::max(amounts) * static_cast<double>(amounts.size()) / sum;
  }
  double PeakRequests() {
    return Peak([](const auto& server) { return server.traffic.reads; });
  }
  double PeakMemory() {
    return Peak([](const auto& server) { return server.memory_used; });
  }
  double PeakSlots() {
    return Peak([](const auto& server) { return server.slots_owned; });
  }

  struct Peaks {
    double server = 0;
    double shard = 0;
    size_t idle_shards = 0;
  };
  // Of the work on the servers that hold anything, over the mean.
  Peaks PeakWork() {
    std::map<ServerId, std::vector<double>> work;
    std::set<NodeId> members;
    for (const Tablet& tablet : map().tablets()) {
      Traffic traffic;
      double at_backup = 0;
      for (const Slot slot : tablet.slots.Each()) {
        traffic.reads += requests_(slot);
        traffic.writes += overwrites_(slot);
        at_backup += WorkAtBackup(overwrites_(slot));
      }
      for (const NodeId member : tablet.members) {
        members.insert(member);
        work[member.server].resize(shards_);
        work[member.server][member.shard] += member == tablet.Owner()
                                                 ? WorkAtOwner(traffic) - WorkAtConnections(traffic)
                                                 : at_backup;
      }
      for (double& one : work[tablet.Owner().server]) one += WorkAtConnections(traffic) / shards_;
    }
    Peaks peaks{.idle_shards = work.size() * shards_ - members.size()};
    double total = 0;
    for (const std::vector<double>& of_shards : work | std::views::values) {
      const double sum = std::accumulate(of_shards.begin(), of_shards.end(), 0.0);
      total += sum;
      peaks.server = std::max(peaks.server, sum);
      peaks.shard = std::max(peaks.shard, std::ranges::max(of_shards) * shards_);
    }
    peaks.server *= work.size() / total;
    peaks.shard *= work.size() / total;
    return peaks;
  }

  // CLUSTER SLOTS has at most so many entries.
  size_t CountRanges() {
    const std::vector<Tablet>& tablets = map().tablets();
    size_t ranges = 1;
    for (size_t i = 1; i < tablets.size(); ++i) {
      ranges += !AreInOneRange(tablets[i - 1].members, tablets[i].members);
    }
    return ranges;
  }

  size_t MostPeers() {
    std::map<ServerId, std::set<ServerId>> peers;
    size_t most = 0;
    for (const Tablet& tablet : map().tablets()) {
      for (const NodeId a : tablet.members) {
        for (const NodeId b : Without(tablet.members, a)) peers[a.server].insert(b.server);
        most = std::max(most, peers[a.server].size());
      }
    }
    return most;
  }

  // Merges may go on, but no slot changes its members.
  void ExpectRest() {
    const ClusterMap before = map();
    Run(30s);
    for (const Tablet& tablet : before.tablets()) {
      for (const Slot slot : {tablet.slots.first, tablet.slots.last}) {
        ASSERT_TRUE(IsSameTeam(map().FindTablet(slot)->members, tablet.members)) << "slot " << slot;
      }
    }
  }

  // Adds s5, and starts a scan while a wave is queued for it to own. Returns the slots.
  SlotRange ScanDuringAStep() {
    bytes_per_slot_ = 1'000'000;
    memory_budget_ = 2 * kSlotCount * bytes_per_slot_;
    Form(4);
    AddServer("s5").fills = false;
    SwitchOn();
    const auto is_bound_for_s5 = [&](const Tablet& tablet) {
      return !tablet.next_members.empty() && tablet.next_members[0].server == server("s5").info.id;
    };
    EXPECT_TRUE(RunUntil([&] { return std::ranges::any_of(map().tablets(), is_bound_for_s5); }));
    server("s2").scanned = true;
    Run(200ms);
    server("s5").fills = true;
    return std::ranges::find_if(map().tablets(), is_bound_for_s5)->slots;
  }

  bool ZonesAreApart() {
    return std::ranges::all_of(map().tablets(), [&](const Tablet& tablet) {
      std::set<std::string> zones;
      for (const NodeId member : tablet.members) zones.insert(servers_[member.server].info.zone);
      return zones.size() == kCopies;
    });
  }
};

}  // namespace gimbal::coordination
