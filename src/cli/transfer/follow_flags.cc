#include "cli/transfer/follow_flags.h"

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "cli/flags.h"

namespace gimbal {
namespace {

using Wish = transfer::FollowOrder::Wish;

// NOLINTNEXTLINE(*-non-const-global-variables)
std::atomic<Wish> operators_wish = Wish::kFollow;

void WishToCutOver(int /*signal*/) {
  Wish earlier = Wish::kFollow;
  operators_wish.compare_exchange_strong(earlier, Wish::kCutOver);
}

// It may have a fence to lift first. A second such signal ends it at once.
void WishToStop(int signal) {
  operators_wish = Wish::kStop;
  std::signal(signal, SIG_DFL);
}

}  // namespace

CLI::Option* AddFollowFlags(CLI::App& app, transfer::FollowOrder& order) {
  // It lets the writers go on during the copy. It is off because it needs a replica's rights at the
  // source, and never ends by itself; turn it on to switch a source that is in use. See
  // journal/following-redis.md.
  CLI::Option* follow =
      app.add_flag("--follow")->description("Keep up with the source's writes; SIGUSR1 cuts over");
  // It lets a rehearsal be repeated. It is off so that no slip deletes a cluster's keys. See
  // journal/following-redis.md.
  app.add_flag("--overwrite", order.overwrite, "Delete the keys that the cluster has")
      ->needs(follow);
  AddSizeFlag(app, "--compare-paused-below", order.compared_paused_below,
              "A source that uses less memory is compared after its writes have been stopped, and "
              "a larger one before [1G]")
      ->needs(follow);
  return follow;
}

absl::StatusOr<transfer::Tally> RunFollow(const transfer::Options& options,
                                          transfer::FollowOrder order) {
  std::signal(SIGUSR1, WishToCutOver);
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, WishToStop);
  // A terminal that has gone must not end it between raising a fence and lifting it.
  if (std::signal(SIGHUP, WishToStop) == SIG_IGN) std::signal(SIGHUP, SIG_IGN);
  order.wish = [] { return operators_wish.load(); };
  order.how_to_cut_over = fmt::format("kill -USR1 {}", getpid());
  order.on_notice = [](const std::string& sentence) {
    std::fputs((sentence + '\n').c_str(), stderr);
  };
  return FollowRedis(options, order);
}

}  // namespace gimbal
