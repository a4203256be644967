#include "command/table.h"
#include "gateway/session.h"

namespace gimbal::gateway {

// Each part of a command that was split counts as one call of it.
void Session::Count(const RelayedRequest& request, const client::Result& result,
                    std::string_view reply) {
  const Duration waited = now_ - request.arrived;
  work_done_ += 1 + reply.size() / kSmallBytesMax;
  Traffic& traffic = services_.traffic;
  const bool is_late = result.outcome == client::Outcome::kTimedOut;
  traffic.late += is_late && request.refusal != Refusal::kOverItsRate;
  if (now_ >= request.deadline && result.reply == nullptr) terms_.lane().door.NoteTimeOut();
  traffic.uncertain += result.outcome == client::Outcome::kUncertain;
  (request.is_read ? traffic.reads : traffic.writes).Record(waited);
  services_.commands.counts().NoteReply(request.counted_as, reply);
  if (waited >= SlowLog::kThreshold && request.key_at != 0)
    LogAsSlow(request, request.args.args()[request.key_at]);
}

void Session::CountKeys(const RelayedRequest& place, size_t keys) {
  work_done_ += keys;
  services_.traffic.reads.Record(now_ - place.arrived, keys);
  services_.commands.counts().NoteCalls(place.counted_as, keys);
}

void Session::LogAsSlow(const RelayedRequest& request, std::string_view key) {
  SlowLog::Entry entry{.answered_at = services_.clock.WallNow(),
                       .waited = now_ - request.arrived,
                       .command = request.counted_as->name,
                       .slot = SlotOfKey(key),
                       .client = {client_.address, client_.name}};
  entry.key.Assign(key);
  services_.commands.slow_log().Add(std::move(entry));
}

}  // namespace gimbal::gateway
