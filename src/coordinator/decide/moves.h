#pragma once

#include <absl/status/statusor.h>

#include <deque>
#include <map>
#include <string_view>
#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/move_plan.h"
#include "coordinator/ledger/schema.h"

namespace gimbal::coordination {

// The balancer's moves all have this id, and no record. Operators' moves count on from it.
inline constexpr MoveId kBalancerMove{1};

// Starts operators' moves and follows them to their end. Their records are kept as notes, so the
// next coordinator carries on with them.
class Moves {
 public:
  Moves(const Context& context, const Notes& notes);

  void Start(const MoveRequest& request, Admin::Reply<MoveId> reply);
  // `recorded` is the version of the map that is in the store.
  void Review(MapVersion recorded);
  // The term is over.
  void AbandonWaiting();

  // Call one of these before the tablet is settled or replaced, which ends its members' counts.
  void CloseEpoch(const Tablet& tablet);
  void Overtake(const Tablet& tablet, std::string_view why);

  absl::StatusOr<MoveStatus> Progress(MoveId id) const;
  std::vector<MoveStatus> All() const;
  // The ranges that operators have placed lately, which the balancer leaves alone.
  std::vector<SlotRange> Pinned() const;

  // What a note holds.
  struct Piece {
    SlotRange slots;
    Epoch epoch{};
    uint32_t fillers = 0;
    GIMBAL_FIELDS(slots, epoch, fillers)
  };

  struct Record {
    // Its counts are those of the epochs that are closed.
    MoveStatus status;
    ServerId target{};
    WallMs began_at = 0;
    std::vector<Piece> pieces;
    // Those with memory to give back.
    Nodes donors;
    // The first map in which the lineage has ended; 0 until then.
    MapVersion settled_in = 0;
    GIMBAL_FIELDS(status, target, began_at, pieces, donors, settled_in)
    // Not recorded: a new coordinator waits afresh.
    std::optional<Instant> freed_by;
  };

 private:
  struct Waiting {
    MoveRequest request;
    Admin::Reply<MoveId> reply;
    Instant until;
  };

  // False if it has to wait longer.
  bool TryToStart(const Waiting& waiting);
  void Begin(const MoveRequest& request, MoveId id, MovePlan plan);
  void Supersede(const Tablet& tablet, const MoveRequest& later);
  void Follow(Record& record, MapVersion recorded);
  void ShareRateAgain(const Record& record);
  std::string FindDeadEnd(const Record& record) const;
  bool HasHandedOver(const Record& record) const;
  bool HasSettled(const Record& record) const;
  // One shard for each server.
  Nodes StillFreeing(const Record& record) const;
  void Finish(Record& record, MoveState state);
  void ForgetTheOld();

  MoveStatus StatusOf(const Record& record) const;
  void AddCounts(const Tablet& tablet, MoveStatus& status) const;
  Record* FindRunning(MoveId id);
  bool IsPinned(const Record& record) const;
  void Save(const Record& record);

  const Context& context_;
  std::map<MoveId, Record> records_;
  std::deque<Waiting> waiting_;
};

}  // namespace gimbal::coordination
