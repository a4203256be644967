#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// Makes an absence cheap, and undoes what it did to the layout. See journal/stand-ins.md.
//
// Invariant: no bulk copy replaces an absentee while every holder of its tablet is in reach, unless
// the absentee has been given up; and servers are given up only within a budget.
//
// - While an absentee is in reach or excused, its replacement is a stand-in, which only follows the
// log.
// - While it is silent, or has crashed with a disk, and two copies are left, the replacement copies
//   nothing for a few seconds.
// - Once it is fit it gets its seat again, if the replacement has much to copy. So does its next
//   incarnation, if that has loaded the tablet. Each relapse doubles the wait for that.
// - Once a tablet has its earlier servers again, it gets its earlier owner. Only this coordinator
//   remembers who that was; under the next one it is left to the balancer.
class Absentees {
 public:
  Absentees(const Context& context, const Notes& notes);

  // The next epoch of a tablet whose members change because of a fault, a limp or a planned
  // absence.
  Tablet ProposeAfterFault(const Tablet& old, const Nodes& members);

  // Call it after the round's repairs, so that no map shows them without their stand-ins.
  void Review();

 private:
  // It lasts until the server has caught up, and has then stayed for a while.
  struct Absence {
    Instant left_at;
    // Unless it has left again since.
    std::optional<Instant> recalled_at;
    int relapses = 0;
    // When it first had a stand-in.
    std::optional<Instant> awaited_since;
    bool is_given_up = false;
    // IsExcused(), as of this round.
    bool is_excused = false;
    // The live process with its name, if it is down.
    std::optional<ServerId> successor;
  };

  Absence& AbsenceOf(ServerId id);
  void ReviewAbsences();
  void GiveUpTheOverdue();
  void RecordTheWaits();

  bool MayHaveASuccessor(const Tablet& tablet, NodeId absentee) const;
  bool IsWorthAwaiting(const Tablet& tablet);
  // The filler whose seat `claimant` would get, other than those that are `taken`.
  std::optional<NodeId> FindReplacement(const Tablet& tablet, NodeId claimant,
                                        const Nodes& taken = {}) const;
  Nodes ChooseStandIns(const Tablet& tablet);
  // The tablet with the waits that it should have now, if it has others.
  std::optional<Tablet> ReviewWaits(const Tablet& tablet);

  // The absentee or its successor, if that may have the seat now.
  std::optional<NodeId> FindClaimant(const Tablet& tablet, NodeId absentee);
  std::optional<Tablet> Recall(const Tablet& tablet);
  void RestoreOwners();

  const Context& context_;
  // For how many seconds each has been awaited, so that the next coordinator counts on from there.
  using Waits = std::map<ServerId, uint32_t>;
  Waits recorded_waits_;
  // The names of the members that tablets had before a fault. There are no more than tablets.
  std::map<SlotRange, std::vector<std::string>> layouts_;
  std::map<ServerId, Absence> absences_;
  Instant budget_spent_until_ = Instant::min();
};

}  // namespace gimbal::coordination
