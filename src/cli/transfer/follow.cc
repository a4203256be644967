#include "cli/transfer/follow.h"

#include <fmt/format.h>

#include <atomic>
#include <csignal>

namespace gimbal {
namespace {

std::atomic<bool> is_cut_over_wanted = false;

void AskForCutOver(int /*signal*/) {
  is_cut_over_wanted = true;
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, SIG_DFL);
}

}  // namespace

absl::StatusOr<transfer::Tally> RunFollow(const transfer::Options& options,
                                          transfer::FollowOrder order) {
  const bool is_standby = IsGimbal(options, order);
  if (!is_standby && order.sources.size() > 1) {
    return absl::InvalidArgumentError("give --redis one address, or servers of Gimbal that answer");
  }
  std::signal(SIGINT, AskForCutOver);
  // A standby's follower is a service, and stopping that must not switch regions.
  if (!is_standby) std::signal(SIGTERM, AskForCutOver);
  order.should_finish = [] { return is_cut_over_wanted.load(); };
  order.on_notice = [](const std::string& sentence) { fmt::print(stderr, "{}\n", sentence); };
  return is_standby ? FollowGimbal(options, order) : FollowRedis(options, order);
}

}  // namespace gimbal
