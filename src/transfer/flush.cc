#include "transfer/cluster/slot_walk.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {

absl::StatusOr<Tally> Flush(const Options& options) {
  return WalkEverySlot(options, "SLOTFLUSH", 2,
                       [](std::span<const RespValue> deleted, Tally& tally) {
                         tally.records += deleted[0].integer;
                         tally.bytes += deleted[1].integer;
                         return absl::OkStatus();
                       });
}

}  // namespace gimbal::transfer
