#include "transfer/redis/target_clock.h"

#include "command/arguments.h"
#include "io/system_clock.h"

namespace gimbal::transfer {

absl::StatusOr<TargetClock::Reading> TargetClock::Read(const Endpoint& server) const {
  auto link = Link::Open(server, cluster_.login);
  auto reply = link.ok() ? link->Call({"TIME"}) : link.status();
  if (!reply.ok()) return reply.status();
  const std::vector<RespValue>& time = (*reply)->elements;
  const auto seconds = time.size() == 2 ? ParseInteger<int64_t>(time[0].text) : std::nullopt;
  const auto micros = time.size() == 2 ? ParseInteger<int64_t>(time[1].text) : std::nullopt;
  if (!seconds || !micros) return absl::UnavailableError(server.ToString() + " tells no time");
  Reading reading{*seconds * 1000 + *micros / 1000, SystemClock().Now()};
  if (reply = link->Call({"GIMBAL", "CLUSTER"}); !reply.ok()) return reply.status();
  reading.tag = (*reply)->integer;
  return reading;
}

absl::StatusOr<TargetClock::Reading> TargetClock::ReadAny() const {
  absl::StatusOr<Reading> reading;
  for (const Endpoint& server : cluster_.seeds) {
    if (reading = Read(server); reading.ok()) break;
  }
  return reading;
}

absl::StatusOr<WallMs> TargetClock::At(Instant moment) {
  // Clocks drift apart by seconds in the days that an import may follow its source.
  constexpr Duration kReadingLife = 600s;
  if (!reading_.ok() || moment - reading_->at > kReadingLife) reading_ = ReadAny();
  if (!reading_.ok()) return reading_.status();
  return reading_->time +
         std::chrono::floor<std::chrono::milliseconds>(moment - reading_->at).count();
}

absl::Status TargetClock::CheckIsNotAt(const Endpoint& source, Link& link) const {
  if (!reading_.ok() || reading_->tag == 0) return absl::OkStatus();
  const auto reply = link.Call({"GIMBAL", "CLUSTER"});
  if (!reply.ok() || (*reply)->integer != reading_->tag) return reply.status();
  return absl::FailedPreconditionError(source.ToString() +
                                       " belongs to the cluster that is to be filled");
}

}  // namespace gimbal::transfer
