#include <utility>
#include <vector>

#include "client/resp_writer.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

// What a step is expected to go through.
constexpr size_t kFlushStepCost = 32 * 1024;

// The low 32 bits of a slot's cursor are a hash, so they tell how far the slot has come.
constexpr double kCursorEnd = 4294967296.0;

Courier::Job FlushStepFrom(Slot slot, int64_t cursor) {
  Courier::Job job{.cost = kFlushStepCost};
  AppendCommand({"SLOTFLUSH", ShortKeyOf(slot), std::to_string(cursor)}, job.command);
  return job;
}

}  // namespace

// Going slot by slot, it misses none that moves meanwhile.
absl::StatusOr<Tally> Flush(const Options& options) {
  Tally tally;
  std::vector<double> slot_done(kSlotCount);
  double done = 0;
  Courier courier(options.cluster, [&](Slot slot, const RespValue& reply) {
    if (reply.elements.size() != 3) return absl::InternalError("an unexpected reply to SLOTFLUSH");
    const int64_t cursor = reply.elements[0].integer;
    tally.records += reply.elements[1].integer;
    tally.bytes += reply.elements[2].integer;
    if (cursor != 0) courier.Add(slot, FlushStepFrom(slot, cursor));
    const double now_done = cursor == 0 ? 1 : static_cast<uint32_t>(cursor) / kCursorEnd;
    done += now_done - std::exchange(slot_done[slot], now_done);
    options.on_progress(done / kSlotCount, tally);
    return absl::OkStatus();
  });
  for (const Slot slot : kAllSlots.Each()) courier.Add(slot, FlushStepFrom(slot, 0));
  if (absl::Status walked = courier.Deliver(); !walked.ok()) return walked;
  if (absl::Status kept = courier.CheckNoneWasUndone(); !kept.ok()) return kept;
  return tally;
}

}  // namespace gimbal::transfer
