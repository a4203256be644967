#pragma once

#include <absl/container/node_hash_map.h>

#include <list>
#include <optional>
#include <string>
#include <vector>

#include "command/standby/steps.h"
#include "transfer/cluster/courier.h"
#include "transfer/standby/slot_write.h"

namespace gimbal::transfer {

// For each slot, its writes in their order. A slot with none is only looked at.
using SlotWrites = absl::node_hash_map<Slot, std::list<SlotWrite>>;

// Writes to the slots of a standby, and knows their positions in the source's log. After a failure
// it is of no more use, and another must begin from what the slots have.
class StandbySlots : private Errand {
 public:
  StandbySlots(Courier& cluster, uint64_t term);

  // Finishes what any follower has left half installed. The first call reads the positions.
  absl::Status SettleAll();
  // Fails with kAborted if a slot is not where it was left, as after a recovery of the standby; and
  // with kFailedPrecondition if the term is over.
  absl::Status Apply(SlotWrites writes);

  // For a ChangeReader to go on from these positions.
  std::string Cursor(int64_t source) const;
  // That have had nothing in this term.
  size_t CountUncopied() const;
  size_t CountBroken() const;

 private:
  enum class Request : uint8_t { kNone, kStage, kWrite, kSettle, kForget };

  struct Followed {
    // Nothing until it has been read.
    std::optional<uint64_t> position;
    standby::Progress progress = standby::Progress::kSettled;
    Request request = Request::kNone;
    // Of its first write.
    size_t pieces_sent = 0;
    // Why it must be taken whole.
    std::string refusal;
    std::string numbers[4];
  };

  absl::StatusOr<bool> MakeJob(Slot slot, size_t cost, Job& job) override;
  absl::Status OnReply(Slot slot, const RespValue& reply) override;
  absl::Status OnFailure(Slot slot, const client::Result& result,
                         const absl::Status& cause) override;

  const std::string term_;
  // Names the writes that this stages, together with their versions.
  const uint64_t load_;
  std::vector<Followed> slots_{kSlotCount};
  SlotWrites writes_;
  Courier& courier_;
};

}  // namespace gimbal::transfer
