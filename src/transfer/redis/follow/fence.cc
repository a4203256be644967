#include "transfer/redis/follow/fence.h"

#include <fmt/format.h>

#include "client/resp_writer.h"

namespace gimbal::transfer {

absl::StatusOr<WriteFence> WriteFence::Plan(const Endpoint& server, const client::Login& login) {
  absl::StatusOr<Link> link = Link::Open(server, login);
  const auto reply = link.ok() ? link->Call({"CONFIG", "GET", "min-replicas-*"}) : link.status();
  if (!reply.ok()) return reply.status();
  const auto setting = [&words = (*reply)->elements](std::string_view name) {
    const auto found = std::ranges::find(words, name, &RespValue::text);
    return std::string(words.end() - found >= 2 ? found[1].text : "");
  };

  WriteFence fence(server, login);
  const std::string replicas = setting("min-replicas-to-write");
  constexpr const char* kTooMany = "1000000";
  if (replicas == kTooMany) {
    return absl::FailedPreconditionError(
        "an earlier import has cut over from it, so the cluster may have newer data: to follow it "
        "all the same, first set its min-replicas-to-write back");
  }
  fence.raise_ = {"CONFIG", "SET", "min-replicas-to-write", kTooMany};
  fence.lift_ = {"CONFIG", "SET", "min-replicas-to-write", replicas};
  // A lag of 0 turns the demand off.
  if (!replicas.empty() && setting("min-replicas-max-lag") != "0" && fence.Lift().ok())
    return fence;

  constexpr auto kForGood = std::chrono::milliseconds(std::chrono::years(10));
  fence.raise_ = {"CLIENT", "PAUSE", std::to_string(kForGood.count()), "WRITE"};
  fence.lift_ = {"CLIENT", "UNPAUSE"};
  const absl::Status tried = fence.Run({"CLIENT", "PAUSE", "0", "WRITE"});
  if (tried.ok()) return fence;
  return absl::AbortedError(
      "it must allow CONFIG or CLIENT PAUSE, to stop writes at the cut-over: " +
      std::string(tried.message()));
}

std::string WriteFence::HowToLift() const {
  return fmt::format("redis-cli -h {} -p {} {}", server_.host, server_.port, fmt::join(lift_, " "));
}

absl::Status WriteFence::Run(const std::vector<std::string>& command) const {
  std::string request;
  AppendWords(command, request);
  absl::StatusOr<Link> link = Link::Open(server_, login_);
  const absl::Status sent = link.ok() ? link->Send(request) : link.status();
  const auto reply = sent.ok() ? link->Receive() : sent;
  if (!reply.ok() || (*reply)->type != RespValue::Type::kError) return reply.status();
  return absl::AbortedError(std::string((*reply)->text));
}

}  // namespace gimbal::transfer
