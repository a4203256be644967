#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/tests/rig.h"

namespace gimbal::coordination {

class Machines : public Rig {
 protected:
  // A letter for each server names its machine.
  void FormOn(std::string_view machines, size_t coordinators = 1) {
    for (size_t i = 0; i < machines.size(); ++i) hosts_[fmt::format("s{}", i + 1)] = machines[i];
    Form(machines.size(), coordinators);
  }
  // For six servers, which each hold half of the slots.
  void FillTo(double share) { memory_budget_ = kSlotCount * bytes_per_slot_ / 2 / share; }

  absl::Status Drain(const std::string& name, bool force = false) {
    return Call([&](auto done) { admin().Drain(name, force, done); });
  }

  // Without a log member.
  static Nodes CopiesOf(const Tablet& tablet) {
    Nodes copies = tablet.members;
    if (copies.size() > kCopies && Includes(tablet.stand_ins, copies.back())) copies.pop_back();
    return copies;
  }

  bool WritesOnTwoOfThreeWithin(Duration duration) {
    const auto is_so = [&] {
      if (Active() == nullptr) return false;
      Nodes up;
      for (const auto& [id, server] : map().servers()) {
        if (server.state == ServerState::kUp) up.push_back({id});
      }
      return map().CountMachines(up) >= kCopies &&
             std::ranges::any_of(map().tablets(), [&](const Tablet& tablet) {
               return map().CountMachines(tablet.members) < kCopies &&
                      !tablet.third_machine_is_full;
             });
    };
    return RunUntil(is_so, duration);
  }

  size_t SlotsSharing() {
    size_t slots = 0;
    for (const Tablet& tablet : map().tablets()) {
      std::set<std::string> hosts;
      for (const NodeId member : CopiesOf(tablet)) hosts.insert(servers_[member.server].info.host);
      if (hosts.size() < kCopies) slots += tablet.slots.Size();
    }
    return slots;
  }

  size_t SlotsRefusingWrites() {
    size_t slots = 0;
    for (const Tablet& tablet : map().tablets()) {
      slots += tablet.third_machine_is_full ? tablet.slots.Size() : 0;
    }
    return slots;
  }

  // Adds a server that never completes a copy, on the machine of that one.
  void AddBeside(const std::string& neighbour, const std::string& name) {
    hosts_[name] = hosts_[neighbour];
    AddServer(name).fills = false;
    Run(1s);
  }

  // Of the members that stay when a move ends.
  bool EverSharesWithin(Duration duration) {
    return RunUntil(
        [&] {
          return std::ranges::any_of(map().tablets(), [&](const Tablet& tablet) {
            const Nodes& next = tablet.next_members;
            return map().CountMachines(next.empty() ? CopiesOf(tablet) : next) < kCopies;
          });
        },
        duration);
  }

  void ExpectNeverHealthyWhileSharing(Duration duration) {
    EXPECT_FALSE(
        RunUntil([&] { return SlotsSharing() > 0 && admin().Status().healthy; }, duration));
  }
};

}  // namespace gimbal::coordination
