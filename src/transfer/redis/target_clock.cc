#include "transfer/redis/target_clock.h"

#include <fmt/format.h>

#include "command/arguments.h"
#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

constexpr WallMs kClocksAgreeWithinMs = 100;

absl::StatusOr<WallMs> AskForTime(Link& link) {
  const auto reply = link.Call({"TIME"});
  if (!reply.ok()) return reply.status();
  const std::vector<RespValue>& time = (*reply)->elements;
  const auto seconds = time.size() == 2 ? ParseInteger<int64_t>(time[0].text) : std::nullopt;
  const auto micros = time.size() == 2 ? ParseInteger<int64_t>(time[1].text) : std::nullopt;
  if (seconds && micros) return *seconds * 1000 + *micros / 1000;
  return absl::FailedPreconditionError(
      fmt::format("{} must allow TIME: {}", link.to().ToString(), (*reply)->text));
}

}  // namespace

absl::StatusOr<TargetClock::Reading> TargetClock::ReadAt(const Endpoint& server) const {
  auto link = Link::Open(server, cluster_.login);
  // TIME would give a lone server's own clock, which nothing has checked.
  auto reply = link.ok() ? link->Call({"GIMBAL", "CLOCK"}) : link.status();
  if (!reply.ok()) return reply.status();
  if ((*reply)->elements.size() > 1 && (*reply)->elements[1].integer == 0) {
    return absl::UnavailableError(server.ToString() + " does not know its cluster's time");
  }
  Reading reading;
  const absl::Status read = AskPromptly(0, [&]() -> absl::StatusOr<bool> {
    const Instant asked_at = SystemClock().Now();
    const absl::StatusOr<WallMs> time = AskForTime(*link);
    if (!time.ok()) return time.status();
    const Instant now = SystemClock().Now();
    reading = {*time, now, now - asked_at};
    return true;
  });
  if (!read.ok()) return read;
  if (reply = link->Call({"GIMBAL", "CLUSTER"}); !reply.ok()) return reply.status();
  reading.tag = (*reply)->integer;
  return reading;
}

void TargetClock::Read() {
  for (const Endpoint& server : cluster_.seeds) {
    if (reading_ = ReadAt(server); reading_.ok()) break;
  }
}

absl::StatusOr<WallMs> TargetClock::At(Instant moment) {
  if (!reading_.ok()) Read();
  if (!reading_.ok()) return reading_.status();
  return reading_->time +
         std::chrono::floor<std::chrono::milliseconds>(moment - reading_->at).count();
}

// A slow answer makes the result too low, so that no key lives longer than at its source.
absl::StatusOr<WallMs> TargetClock::AheadOf(Link& source) {
  WallMs ahead = 0;
  Duration doubt{};
  const absl::Status read = AskPromptly(0, [&]() -> absl::StatusOr<bool> {
    const Instant asked_at = SystemClock().Now();
    const absl::StatusOr<WallMs> own = At(asked_at);
    const absl::StatusOr<WallMs> theirs = own.ok() ? AskForTime(source) : own;
    if (!theirs.ok()) return theirs.status();
    ahead = *own - *theirs;
    doubt = SystemClock().Now() - asked_at + reading_->took;
    return true;
  });
  if (!read.ok()) return read;
  const bool may_agree =
      ahead <= kClocksAgreeWithinMs && ahead + doubt / 1ms >= -kClocksAgreeWithinMs;
  return may_agree ? 0 : ahead;
}

absl::Status TargetClock::CheckIsNotAt(const Endpoint& at, Link& link) const {
  const auto reply = link.Call({"GIMBAL", "CLUSTER"});
  if (!reply.ok()) return reply.status();
  if ((*reply)->text.ends_with("this is a proxy")) {
    return absl::FailedPreconditionError(
        fmt::format("{} is a Gimbal proxy, perhaps of the cluster that is to be filled. To copy "
                    "another cluster, name one of its servers",
                    at.ToString()));
  }
  if ((*reply)->type != RespValue::Type::kInteger) return absl::OkStatus();
  if (!reading_.ok()) return reading_.status();
  if (reading_->tag == 0)
    return absl::UnavailableError("the target does not say which cluster it is");
  if ((*reply)->integer != reading_->tag) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} belongs to the cluster that is to be filled", at.ToString()));
}

}  // namespace gimbal::transfer
