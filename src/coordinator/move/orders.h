#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <deque>
#include <optional>

#include "coordinator/move/moves.h"

namespace gimbal::coordination {

// What an operator can order: a move, and a change to any operation. See Admin.
class Orders {
 public:
  Orders(const Context& context, Moves& moves)
      : context_(context), operations_(*context.operations), moves_(moves) {}

  void StartMove(const MoveRequest& request, Admin::Reply<OperationId> reply);
  absl::Status Cancel(OperationId id);
  absl::Status SetWay(OperationId id, Way way);
  // How many more waves it may begin; any number if that is not given.
  absl::Status AllowWaves(OperationId id, std::optional<uint32_t> waves);

  // Tries the moves again that had to wait for their tablets.
  void Review();
  // The term is over.
  void AbandonWaiting();

 private:
  struct Waiting {
    MoveRequest request;
    Admin::Reply<OperationId> reply;
    Instant until;
  };

  // False if it has to wait longer.
  bool TryToStart(const Waiting& waiting);
  absl::StatusOr<OperationId> Begin(const MoveRequest& request);
  // Refuses an operation that restores copies, which nothing may hold up.
  absl::StatusOr<Operation*> FindMove(OperationId id);
  absl::Status CheckCancel(const Operation& move) const;
  void SendArrivedWavesBack(Operation& move);

  const Context& context_;
  Operations& operations_;
  Moves& moves_;
  std::deque<Waiting> waiting_;
};

}  // namespace gimbal::coordination
