#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/decide/moves.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/stragglers.h"

namespace gimbal::coordination {

// Gives a working membership to each tablet that lacks one. The same proposal restores service and
// begins the new copy, so none is ever queued.
class Repair {
 public:
  Repair(const Context& context, Moves& moves) : context_(context), moves_(moves) {}

  void Review();
  // Only with a server that will do better, since their tablets serve as they are.
  void ReplaceStragglers();
  // Does now what their stopping would force later, while they can still answer a seal.
  void ReplaceLeavers();
  absl::StatusOr<std::vector<SlotRange>> AcceptLoss(SlotRange slots);

 private:
  // Why the tablet needs other members; empty if it does not, or if none could help.
  std::string Diagnose(const Tablet& tablet) const;
  // As owner, it might find nobody to ask for an earlier epoch's log, or for the older records.
  bool IsCutOffFromThePast(const Tablet& tablet, NodeId node) const;
  bool IsOverdue(const Tablet& tablet) const;
  size_t CountComplete(const Tablet& tablet, const Nodes& nodes) const;

  std::optional<Nodes> ChooseMembers(const Placement& placement, const Tablet& tablet) const;
  // Those that go on without `member`, owner first.
  Nodes KeptWithout(const Census& census, const Tablet& tablet, NodeId member) const;
  Nodes WhereItWas(const Tablet& tablet) const;
  std::vector<Nodes> SurvivorsByPreference(const Tablet& tablet) const;
  NodeId ChooseOwner(const Census& census, const Tablet& tablet, const Nodes& survivors) const;
  void Replace(Placement& placement, const Tablet& old, const Tablet& next, std::string_view why);

  const Context& context_;
  Moves& moves_;
  Stragglers stragglers_{context_};
};

}  // namespace gimbal::coordination
