#pragma once

#include <absl/status/statusor.h>

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/move_plan.h"
#include "coordinator/decide/way_review.h"
#include "coordinator/ledger/schema.h"

namespace gimbal::coordination {

// The balancer's moves all have this id, and no record. Operators' moves count on from it.
inline constexpr MoveId kBalancerMove{1};

// Starts operators' moves, keeps them on their courses, and follows them to their end. Their
// records are kept as notes, so the next coordinator carries on with them. It also steers the
// balancer's steps, which under the next coordinator just finish on the way that they have.
class Moves {
 public:
  Moves(const Context& context, const Notes& notes);

  void Start(const MoveRequest& request, Admin::Reply<MoveId> reply);
  absl::Status Cancel(MoveId id);
  absl::Status SetWay(MoveId id, Way way);
  void AddBalancerStep(const Course& course) { balancer_steps_.push_back({course}); }
  void AnnounceWay(SlotRange slots, const Course& course) const;

  // `recorded` is the version of the map that is in the store.
  void Review(MapVersion recorded);
  // Puts the records that have changed in the draft. Call it before a batch is taken.
  void WriteNotes();
  // The term is over.
  void AbandonWaiting();

  // Call one of these before the tablet is settled or replaced, which ends its members' counts.
  void CloseEpoch(const Tablet& tablet);
  void Overtake(const Tablet& tablet, std::string_view why);

  // The first slots of the tablets that must not settle yet, though they may be complete.
  std::set<Slot> HeldBack() const;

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
    // It has no legs if a coordinator of format 2 began the move.
    Course course;
    // Zero until the last member is complete.
    Duration copy_time{};
    // If it repeats an unfinished move, then for each leg the members that the slots had before
    // that one, which is where a cancel sends them.
    std::vector<Nodes> origins;
    GIMBAL_FIELDS(status, target, began_at, pieces, donors, settled_in, course, copy_time, origins)
    static constexpr size_t kFieldsAdded = 1;
    // Not recorded: a new coordinator measures and waits afresh.
    WayReview review;
    std::optional<Instant> freed_by;
  };

 private:
  struct Waiting {
    MoveRequest request;
    Admin::Reply<MoveId> reply;
    Instant until;
  };

  struct BalancerStep {
    Course course;
    WayReview review;
  };

  // False if it has to wait longer.
  bool TryToStart(const Waiting& waiting);
  void Begin(const MoveRequest& request, MoveId id, MovePlan plan);
  // Call it while the map still has the tablets that the record's move replaces.
  std::vector<Nodes> OriginsOf(const Record& record) const;
  absl::Status CheckCancel(const Record& record) const;
  // Makes an overtaken move run again, with the tablets that it still has.
  void Reopen(Record& record);
  // An overtaken move may have some too, since those that no fault touched go on.
  bool HasTablets(const Record& record) const;
  void Supersede(const Tablet& tablet, const MoveRequest& later);
  // Ends the earlier moves that have left it to the tablet's present one to finish their work.
  void OvertakeSuperseded(const Tablet& tablet, std::string_view why);
  // Whether the move cannot end before this tablet, which is in that piece, has come further.
  bool Awaits(const Record& record, const Piece& piece, const Tablet& tablet) const;
  // False if none of the course's tablets is moving any more.
  bool KeepOnCourse(MoveId id, const Course& course);
  void Correct(Record& record);
  void FollowBalancerSteps();
  void MeasureAfter(Record& record);
  void Follow(Record& record, MapVersion recorded);
  void ShareRateAgain(const Record& record);
  std::string FindDeadEnd(const Record& record) const;
  bool HasHandedOver(const Record& record) const;
  bool IsCopying(const Record& record) const;
  bool LacksMemory(const Record& record) const;
  bool HasSettled(const Record& record) const;
  // One shard for each server.
  Nodes StillFreeing(const Record& record) const;
  void Finish(Record& record, MoveState state);
  void MakeUpCounts(Record& record) const;
  void ForgetTheOld();

  MoveStatus StatusOf(const Record& record) const;
  void AddCounts(const Tablet& tablet, MoveStatus& status) const;
  Record* FindRunning(MoveId id);
  bool IsPinned(const Record& record) const;
  void Save(const Record& record) { unsaved_.insert(record.status.id); }

  const Context& context_;
  std::map<MoveId, Record> records_;
  // A record has a leg for each tablet, and may change with each. So it is encoded once a batch.
  std::set<MoveId> unsaved_;
  std::deque<Waiting> waiting_;
  // No more than there are tablets.
  std::vector<BalancerStep> balancer_steps_;
};

}  // namespace gimbal::coordination
