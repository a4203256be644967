#pragma once

#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/decide/guards.h"
#include "coordinator/decide/operation.h"

namespace gimbal::coordination {

// All operations, running and recent, and the only writer of tablets. Their records are kept as
// notes, so the next coordinator carries on with them.
//
// Invariant: a tablet that names an operation has that one's cause, and the operation is active.
class Operations {
 public:
  Operations(const Context& context, const Notes& notes);

  // Checks the change against guards.h, puts it in the draft, and tells the operations that it
  // concerns. New epochs for a repair, a departure or a recovery join that cause's operation.
  // A proposal that would break machine_rule.h becomes the repair that keeps it.
  void Write(Change change);

  // It has the next id, and exists once it is added.
  Operation Prepare(Cause cause, std::string_view reason) const;
  Operation& Add(Operation operation);
  // The one that all work for that cause and server joins while it lasts.
  Operation* FindStanding(Cause cause, std::optional<ServerId> server);
  Operation& Standing(Cause cause, std::optional<ServerId> server, std::string_view reason);

  Operation* Find(OperationId id);
  const std::map<OperationId, Operation>& all() const { return operations_; }
  // Oldest first.
  std::vector<Operation*> Unended();
  // In slot order. They are good until the next Write().
  std::vector<const Tablet*> TabletsOf(const Operation& operation) const;
  // The ranges that operators have placed lately, which the balancer leaves alone.
  std::vector<SlotRange> Pinned() const;

  // A fault has taken some of its tablets. A goal waits to get them back; any other is overtaken.
  void SetBack(Operation& operation, std::string_view why);
  // Tells a move that it will not get all of its slots to its target. The rest of them go on. Any
  // other operation has no fixed slots, and stays as it is.
  void Overtake(Operation& operation, std::string_view why);
  // The same for the moves that have left it to this one to finish those slots.
  void OvertakeRepeated(const Operation& repeat, SlotRange slots, std::string_view why);
  void SetStage(Operation& operation, Stage stage);

  void Save(const Operation& operation) { unsaved_.insert(operation.id); }
  // Puts the records that have changed in the draft. Call it before a batch is taken.
  void WriteNotes();
  void ForgetTheOld();

 private:
  void Enlist(const Change& change, const Tablet& old, Tablet& next);
  void Account(const Change& change, const Tablet& old, const Tablet& next);
  void Announce(const Operation& operation) const;
  bool IsRecent(const Operation& operation) const;

  const Context& context_;
  std::map<OperationId, Operation> operations_;
  // For each operation that has not ended, the first slots of its tablets.
  std::map<OperationId, std::set<Slot>> tablets_;
  // A record may change with each of its tablets, so it is encoded only once for a batch.
  std::set<OperationId> unsaved_;
};

// Adds what the members have reported of the tablet's present epoch.
void AddCounts(const Context& context, const Tablet& tablet, FillCounts& filled,
               Duration& handover);
Duration AgeOf(const Context& context, const Operation& operation);

}  // namespace gimbal::coordination
