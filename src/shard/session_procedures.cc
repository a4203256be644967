// How a session runs a procedure: in rounds of steps, each on one slot.

#include <utility>

#include "shard/request_runner.h"
#include "shard/session.h"

namespace gimbal {
namespace {

// For a procedure's last round to commit.
constexpr Duration kLastRoundTime = 100ms;

}  // namespace

void Session::RunProcedure(std::unique_ptr<Procedure> procedure) {
  client_.procedure = std::move(procedure);
  procedure_deadline_ = DeadlineAt(services_.clock.Now());
  services_.run_queue.Enqueue(*this, Lane::kReady);
}

const WrittenSlots& Session::WrittenThrough(SlotRange slots) {
  for (const Slot slot : slots.Each()) {
    if (const auto write = services_.runner.EarlierWrites(slot)) client_.written.Add(*write);
  }
  return client_.written;
}

void Session::AdvanceProcedure() {
  while (client_.procedure && in_flight_.IsIdle()) {
    has_steps_out_ = false;
    const Instant now = services_.clock.Now();
    services_.run_queue.NoteTime(now);
    if (services_.run_queue.SliceIsSpent()) return Yield(Lane::kPipelines);
    services_.run_queue.Charge({});
    round_.late = now >= procedure_deadline_ - kLastRoundTime;
    const std::vector<Slot> slots =
        Commands::NextRound(client_, std::exchange(round_, {}), link_.Output());
    ChargeMatching();
    const auto wake = [this] { services_.run_queue.Enqueue(*this, Lane::kReady); };
    if (slots.empty() && client_.procedure && client_.procedure->Sleep(wake)) return;
    bytes_before_steps_ = client_.MemoryBytes();
    has_steps_out_ = !slots.empty();
    for (const Slot slot : slots) {
      Call step{{.slot = slot,
                 .writes = true,
                 .procedure = client_.procedure.get(),
                 .clock_doubted_at = client_.clock_doubted_at}};
      std::string error;
      if (StartOnSlot(step, {}, error) && !error.empty()) round_.error = std::move(error);
    }
  }
}

}  // namespace gimbal
