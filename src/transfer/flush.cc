#include <utility>
#include <vector>

#include "transfer/progress.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

// What a step is expected to go through.
constexpr size_t kFlushStepCost = 32 * 1024;

// The low 32 bits of a slot's cursor are a hash, so they tell how far the slot has come.
constexpr double kCursorEnd = 4294967296.0;

class Flushing final : public Errand {
 public:
  explicit Flushing(Progress& progress) : Errand(Access::kWrites), progress_(progress) {}

 private:
  struct Place {
    int64_t cursor = 0;
    double done = 0;
  };

  absl::StatusOr<bool> MakeJob(Slot slot, size_t /*cost*/, Job& job) override {
    job.text = std::to_string(places_[slot].cursor);
    job.words = {"SLOTFLUSH", ShortKeyOf(slot), job.text};
    job.cost = kFlushStepCost;
    return places_[slot].done < 1;
  }

  absl::Status OnReply(Slot slot, const RespValue& reply) override {
    if (reply.elements.size() != 3) return absl::InternalError("an unexpected reply to SLOTFLUSH");
    const int64_t cursor = reply.elements[0].integer;
    const Place place{cursor, cursor == 0 ? 1 : static_cast<uint32_t>(cursor) / kCursorEnd};
    progress_.Add((place.done - std::exchange(places_[slot], place).done) / kSlotCount,
                  reply.elements[1].integer, reply.elements[2].integer);
    return absl::OkStatus();
  }

  size_t CostShownBy(const RespValue& reply) const override {
    return reply.elements.size() == 3 ? reply.elements[1].integer * kCostOfARecord : 0;
  }

  Progress& progress_;
  std::vector<Place> places_{kSlotCount};
};

}  // namespace

// Going slot by slot, it misses none that moves meanwhile.
absl::StatusOr<Tally> FlushSlots(const Options& options, std::span<const Slot> slots) {
  Progress progress(options);
  Flushing flushing(progress);
  Courier courier(options.cluster);
  if (absl::Status walked = courier.Deliver(slots, flushing); !walked.ok()) return walked;
  if (absl::Status kept = courier.CheckNoneWasUndone(); !kept.ok()) return kept;
  return progress.tally();
}

absl::StatusOr<Tally> Flush(const Options& options) {
  return FlushSlots(options, SlotsIn(kAllSlots));
}

}  // namespace gimbal::transfer
