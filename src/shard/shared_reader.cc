#include "shard/shared_reader.h"

#include "base/marks.h"
#include "scheduler/scheduler.h"
#include "tablet/log/replica.h"

namespace gimbal {

SharedReader::Outcome SharedReader::TryRead(uint16_t shard, const Call& call, Args args,
                                            std::string& out) {
  work_ = {};
  SlotTable* slots = group_.slots(shard);
  if (slots == nullptr) return Outcome::kDeclined;
  SharedSlot& slot = (*slots)[*call.route.slot].shared;
  if (!slot.latch.TryReadPatiently()) return Outcome::kDeclined;
  Reply reply(out, call.protocol);
  const Outcome outcome = RunLatched(slot, call, args, reply);
  slot.latch.EndRead();
  if (outcome != Outcome::kAnswered) {
    reply.Discard();
  } else if (sampler_.TakesThisRequest() && call.route.key_at != 0) {
    group_.hot_keys(shard).Add(*call.route.slot, args[call.route.key_at], /*is_write=*/false,
                               context_.clock.Now());
  }
  return outcome;
}

SharedReader::Outcome SharedReader::RunLatched(SharedSlot& slot, const Call& call, Args args,
                                               Reply& reply) {
  if (slot.records == nullptr || call.route.spans_slots) return Outcome::kDeclined;
  if (slot.replica->role().IsStandby()) return Outcome::kDeclined;
  if (!slot.replica->IsOwner() && !call.backups_may_read) return Outcome::kDeclined;
  if (slot.entries_in_doubt.load(std::memory_order_acquire) > 0 &&
      !Planted("shared_read.passes_entries_in_doubt")) {
    return Outcome::kDeclined;
  }
  slot_ = &slot;
  moment_.reset();
  time_.reset();
  declined_ = false;
  lookups_ = hits_ = misses_ = 0;
  const MeteredRun run = Commands::RunOnSlot(call.route, args, *this, reply,
                                             call.Limit({.time = Scheduler::kTurnBudget}));
  work_ = run.work;
  if (declined_) return Outcome::kDeclined;
  if (run.stopped) return Outcome::kCostly;
  if (!MayAnswer(slot.replica->promises(), call.route)) return Outcome::kDeclined;

  key_counts_.hits += hits_;
  key_counts_.misses += misses_;
  (call.backups_may_read ? slot.free_reads : slot.owners_reads)
      .fetch_add(1, std::memory_order_relaxed);
  slot.replica->CountSharedRead(context_.self.shard, call.skips_filling);
  return Outcome::kAnswered;
}

// After the values were read: the process may have been paused at any point before.
bool SharedReader::MayAnswer(const Promises& promises, const Route& route) const {
  const Instant now = context_.clock.Now();
  return (lease_.IsHeld(now) || Planted("shared_read.needs_no_lease")) &&
         (promises.Hold(now, route.clock_doubted_at) || Planted("shared_read.needs_no_promise"));
}

std::optional<Record> SharedReader::DoGet(const Key& key, Version /*since*/) {
  std::optional<Record> record = slot_->records->Find(key);
  // A fill merges the records of one reply one by one, so two of them need not belong together.
  if (!slot_->is_complete && (!record || ++lookups_ > 1) &&
      !Planted("shared_read.takes_missing_for_absent")) {
    declined_ = true;
    if (record || lookups_ > 0) Decline();
  }
  if (record && record->IsTombstone()) record.reset();
  if (record && record->expires_at != 0 && !context_.time.IsBefore(record->expires_at, Moment()) &&
      record->ExpiredAt(Now())) {
    // Only a logged deletion makes it absent.
    declined_ = true;
    record.reset();
  }
  if (key.space == KeySpace::kUser) ++(record ? hits_ : misses_);
  return record;
}

const ClusterClock::Time& SharedReader::ReadTime() const {
  if (!time_) time_ = context_.time.At(Moment());
  if (!time_) {
    declined_ = true;
    time_.emplace();
  }
  return *time_;
}

Instant SharedReader::Moment() const {
  if (!moment_) moment_ = context_.clock.Now();
  return *moment_;
}

void SharedReader::Decline() const {
  declined_ = true;
  throw WorkMeter::Exhausted{};
}

}  // namespace gimbal
