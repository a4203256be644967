#include <fmt/format.h>

#include <csignal>
#include <string>

#include "cli/credential_flags.h"
#include "cli/display.h"
#include "cli/flags.h"
#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"
#include "io/system_clock.h"
#include "tools/transfer/follow.h"

namespace gimbal {
namespace {

struct Flags : TransferFlags {
  std::vector<Endpoint> redis;
  client::Login redis_login;
  std::string file;
  bool follow = false;
  transfer::FollowOptions following;
};

using transfer::FollowStage;

// The writers' pause will be about this much longer than the second that proves it.
constexpr Duration kReadyLagMax = 1s;

volatile std::sig_atomic_t asked_to_finish = 0;

// The next signal ends the program at once.
void AskToFinish(int /*signal*/) {
  asked_to_finish = 1;
  for (const int signal : {SIGINT, SIGTERM}) (void)std::signal(signal, SIG_DFL);
}

void Say(const std::string& sentence) { fmt::print(stderr, "{}\n", sentence); }

std::string Describe(const transfer::FollowProgress& progress, const transfer::FollowTally& tally) {
  const auto show = [](uint64_t count) { return ShowCount(static_cast<double>(count)); };
  std::string line = fmt::format("copying: {} keys copied", show(tally.copied));
  if (progress.stage != FollowStage::kCopying) {
    line = fmt::format("{}: lag {}, {} keys copied, {} compared, {} repaired",
                       progress.stage == FollowStage::kVerified ? "verified" : "verifying",
                       ShowSeconds(progress.lag / 1.0s), show(tally.copied), show(tally.compared),
                       show(tally.repaired));
  }
  if (progress.awaits_writers) line += "; clients are still writing to Redis";
  if (!progress.setback.ok()) line += "; retrying: " + std::string(progress.setback.message());
  return line;
}

// Prints a line once a second, and says whenever the import has become ready for the cut-over.
class FollowDisplay {
 public:
  void operator()(const transfer::FollowProgress& progress, const transfer::FollowTally& tally) {
    if (!has_started_) {
      for (const int signal : {SIGINT, SIGTERM}) (void)std::signal(signal, AskToFinish);
      has_started_ = true;
    }
    if (const Instant now = SystemClock().Now(); now >= next_line_) {
      Say(Describe(progress, tally));
      next_line_ = now + 1s;
    }
    if (progress.stage != FollowStage::kVerified) {
      was_ready_ = false;
    } else if (!was_ready_ && progress.setback.ok() && progress.lag < kReadyLagMax) {
      Say("Ready to cut over. Stop the writers, press Ctrl-C once, and wait for this to exit.");
      was_ready_ = true;
    }
  }

 private:
  bool has_started_ = false;
  bool was_ready_ = false;
  Instant next_line_;
};

absl::Status Follow(const Flags& flags) {
  if (flags.redis.size() != 1) return absl::InvalidArgumentError("give --redis one address");
  transfer::FollowOptions options = flags.following;
  options.source = flags.redis.front();
  options.login = flags.redis_login;
  options.should_finish = [] { return asked_to_finish != 0; };
  options.on_notice = Say;
  options.on_progress = FollowDisplay();
  const auto tally = FollowRedis(flags.WithDefaults(), options);
  if (!tally.ok()) return tally.status();

  const bool is_whole = tally->left_out.empty() || options.leave_out;
  if (flags.json) {
    const Json result{{"copied", tally->copied},
                      {"compared", tally->compared},
                      {"repaired", tally->repaired},
                      {"restarts", tally->restarts},
                      {"left_out", tally->left_out}};
    fmt::print("{}\n", result.dump());
  } else if (is_whole) {
    fmt::print("Gimbal has caught up with Redis. Point the clients at Gimbal now.\n");
  }
  if (is_whole) return absl::OkStatus();
  return absl::UnimplementedError(fmt::format("Gimbal has caught up with Redis, except for keys {}",
                                              fmt::join(tally->left_out, " and keys ")));
}

absl::StatusOr<transfer::Tally> Import(const Flags& flags, const transfer::Options& options) {
  if (flags.redis.size() + (flags.file.empty() ? 0 : 1) != 1) {
    return absl::InvalidArgumentError("give either --file, or --redis with one address");
  }
  return flags.redis.empty() ? ImportCommands(options, flags.file)
                             : ImportRedis(options, flags.redis.front(), flags.redis_login);
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddEndpointsFlag(app, "--redis", flags->redis,
                   "Import from this Redis server, or from the Redis Cluster that it belongs to.");
  AddLoginFlags(app, flags->redis_login, "redis");
  flags->AddKeepExisting(app);
  app.add_option("--file", flags->file,
                 "Run the commands in this file, which has one on each line or the format of "
                 "redis-cli --pipe.")
      ->excludes("--keep-existing");
  CLI::Option* follow =
      app.add_flag("--follow", flags->follow, "Keep up with Redis's writes until the cut-over")
          ->needs("--redis")
          ->excludes("--file", "--keep-existing");
  app.add_flag("--leave-out", flags->following.leave_out,
               "Follow even if Redis has keys that Gimbal cannot hold")
      ->needs(follow);
  app.add_flag("--overwrite", flags->following.overwrite,
               "Follow even if the cluster has keys, and delete those that Redis lacks")
      ->needs(follow);
  flags->AddTo(app);
  flags->AddMaxRate(app);
  app.footer(
      "From Redis it copies the strings, hashes, sets and sorted sets of database 0, with their\n"
      "expiry. For an RDB file, start a redis-server on it first.\n\n"
      "Without --follow it scans once. With --follow it also copies later writes, verifies every\n"
      "key, and says when it is ready. Then stop the writers and send it SIGINT or SIGTERM: it\n"
      "exits when Gimbal has the last write. A second signal stops it at once.\n\n"
      "Example:\n  gimbal import --follow --redis 127.0.0.1:6379 --servers 127.0.0.1:7000");
  return [flags] {
    if (flags->follow) return Follow(*flags);
    return flags->Run("Imported", [&](const auto& options) { return Import(*flags, options); });
  };
}

const Subcommand kImport("import", "Load data from a running Redis, or from a file", Define);

}  // namespace
}  // namespace gimbal
