#pragma once

#include <map>
#include <optional>

#include "coordinator/placement/context.h"

namespace gimbal::coordination {

// Makes a short absence cheap, and undoes what it did to the layout. See journal/cheap-blips.md.
//
// - A replacement joins the log at once, but for a few seconds it copies nothing, provided that two
//   complete members are left and that the absent process may still be running.
// - A member that is back while its replacement has much to copy gets its seat again, unless it
//   had only just been recalled.
// - Once a tablet has its earlier members again, it gets its earlier owner. Only this coordinator
//   remembers who that was; under the next one it is left to the balancer.
class Reinstatement {
 public:
  explicit Reinstatement(const Context& context) : context_(context) {}

  // The next epoch of a tablet whose members change because of a fault.
  Tablet ProposeAfterFault(const Tablet& old, const Nodes& members);
  // Call this before the tablet's owner is changed because it has failed or is limping.
  void RememberLayout(const Tablet& tablet);

  void Review();

 private:
  bool IsWorthAwaiting(const Tablet& tablet) const;
  bool IsFit(ServerId id) const;
  std::optional<Nodes> MembersWith(const Tablet& tablet, NodeId absent_member) const;
  std::optional<Tablet> Recall(const Tablet& tablet);
  void RestoreOwners();

  const Context& context_;
  // The members that tablets had before a fault. There are no more than there are tablets.
  std::map<SlotRange, Nodes> layouts_;
  // When each server was last reinstated. Only the last few seconds are kept.
  std::map<ServerId, Instant> recalled_at_;
};

}  // namespace gimbal::coordination
