#pragma once

#include <cstddef>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sim/scenario/scenario.h"

namespace gimbal::sim {

// Records that are there to take up memory. It remembers those that are certainly stored, so that a
// script can read them back or delete them.
class Ballast {
 public:
  // The records go to these slots, at random, with values of up to `value_bytes_max`. Ballast that
  // shares slots with some that is read back needs another `name`, or it may overwrite that.
  Ballast(Scenario& scenario, std::vector<Slot> slots, size_t value_bytes_max,
          std::string name = "ballast")
      : scenario_(scenario),
        slots_(std::move(slots)),
        value_bytes_max_(value_bytes_max),
        name_(std::move(name)) {}

  // Writes until the servers on average have that share of their budgets taken, or hardly any write
  // is accepted.
  void FillTo(double fullness);
  // Deletes that share of the records. Every deletion must succeed.
  void Delete(double share);
  // Reads every record back.
  void ExpectIntact();

  // Some keys that are stored in these slots, all in the same one; none if there are none.
  std::vector<std::string> KeysIn(SlotRange slots, size_t count_max) const;
  // The caller is going to delete it.
  void Forget(const std::string& key);

  // The share of the running servers' budgets that three copies of the data take.
  double Fullness() const;
  // The share of them that copies take which are kept only until their tablets have settled.
  // Only tablets that have two or more members still filling count.
  double HeldByDonors() const;
  // Notes which servers are close to their limit now. FillTo() ends with it.
  void NoteFullServers();
  bool HasAnyBeenNearlyFull() const { return has_any_been_nearly_full_; }
  bool WasNearlyFull(ServerNumber server) const { return nearly_full_.contains(server); }

 private:
  struct Stored {
    std::string key;
    size_t bytes = 0;
  };

  double TotalBudget() const;
  // Repeats each command until it succeeds, and returns the replies.
  std::vector<std::string> Insist(const std::vector<Command>& commands);

  Scenario& scenario_;
  const std::vector<Slot> slots_;
  const size_t value_bytes_max_;
  const std::string name_;
  std::vector<Stored> stored_;
  size_t written_ = 0;
  std::set<ServerNumber> nearly_full_;
  bool has_any_been_nearly_full_ = false;
};

}  // namespace gimbal::sim
