#include "transfer/cluster/slot_walk.h"

#include <fmt/format.h>

#include "client/resp_writer.h"
#include "command/table.h"

namespace gimbal::transfer {
namespace {

// What a step is expected to go through.
constexpr size_t kStepCost = 32 * 1024;

// The low 32 bits of a slot's cursor are a hash, so they tell how far the slot has come.
constexpr double kCursorEnd = 4294967296.0;

Courier::Job StepFrom(std::string_view command, Slot slot, int64_t cursor) {
  Courier::Job job{.cost = kStepCost, .writes = FindCommand(command)->access == Access::kWrite};
  AppendCommand({command, ShortKeyOf(slot), std::to_string(cursor)}, job.command);
  return job;
}

}  // namespace

absl::StatusOr<Tally> WalkEverySlot(const Options& options, std::string_view command,
                                    size_t results, const OnStep& on_step) {
  Tally tally;
  std::vector<double> slot_done(kSlotCount);
  double done = 0;
  Courier courier(options.cluster, [&](Slot slot, const RespValue& reply) {
    if (reply.elements.size() != 1 + results) {
      return absl::InternalError(fmt::format("an unexpected reply to {}", command));
    }
    absl::Status taken = on_step(std::span(reply.elements).subspan(1), tally);
    const int64_t cursor = reply.elements[0].integer;
    if (cursor != 0) courier.Add(slot, StepFrom(command, slot, cursor));
    const double now_done = cursor == 0 ? 1 : static_cast<uint32_t>(cursor) / kCursorEnd;
    done += now_done - std::exchange(slot_done[slot], now_done);
    options.on_progress(done / kSlotCount, tally);
    return taken;
  });
  for (const Slot slot : kAllSlots.Each()) courier.Add(slot, StepFrom(command, slot, 0));
  if (absl::Status walked = courier.Deliver(); !walked.ok()) return walked;
  return tally;
}

}  // namespace gimbal::transfer
