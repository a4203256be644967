#pragma once

#include <map>
#include <optional>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// Makes a short absence cheap, and undoes what it did to the layout. See journal/cheap-blips.md.
//
// - A replacement joins the log at once, but for a few seconds it copies nothing, provided that two
//   complete members are left and that the absent process may still be running.
// - A member that is back while its replacement has much to copy gets its seat again, unless it
//   had only just been recalled.
// - Once a tablet has its earlier members again, it gets its earlier owner. Only this coordinator
//   remembers who that was; under the next one it is left to the balancer.
class Absentees {
 public:
  explicit Absentees(const Context& context) : context_(context) {}

  // The next epoch of a tablet whose members change because of a fault.
  Tablet ProposeAfterFault(const Tablet& old, const Nodes& members);
  // Call it before a fault or a limp changes the tablet's owner.
  void RememberLayout(const Tablet& tablet);

  void Review();

 private:
  bool IsWorthAwaiting(const Tablet& tablet) const;
  bool IsFit(ServerId id) const;
  std::optional<Nodes> MembersWith(const Tablet& tablet, NodeId absentee) const;
  std::optional<Tablet> Recall(const Tablet& tablet);
  void RestoreOwners();

  const Context& context_;
  // The members that tablets had before a fault. There are no more than there are tablets.
  std::map<SlotRange, Nodes> layouts_;
  // Only the last few seconds' recalls.
  std::map<ServerId, Instant> recalled_at_;
};

}  // namespace gimbal::coordination
