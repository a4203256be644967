#include "cli/credential_flags.h"
#include "cli/flags.h"
#include "cli/subcommand.h"
#include "cli/transfer/file_flags.h"
#include "cli/transfer/follow_flags.h"
#include "cli/transfer/transfer_command.h"

namespace gimbal::import_command {
namespace {

struct Flags : TransferFlags {
  std::vector<Endpoint> redis;
  // Its source and login are also those of an import that does not follow.
  transfer::FollowOrder live;
  CLI::Option* follow = nullptr;
  transfer::FileOrder order;
};

absl::StatusOr<transfer::Tally> Import(const Flags& flags, const transfer::Options& options) {
  if (flags.redis.size() + (flags.order.file.empty() ? 0 : 1) != 1) {
    return absl::InvalidArgumentError("give either --file, or --redis with one address");
  }
  if (flags.redis.empty()) return ImportFile(options, flags.order);
  transfer::FollowOrder live = flags.live;
  live.source = flags.redis.front();
  return *flags.follow ? RunFollow(options, live) : ImportRedis(options, live.source, live.login);
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddEndpointsFlag(app, "--redis", flags->redis, "A running Redis, or any node of a Redis Cluster");
  AddLoginFlags(app, flags->live.login, "redis");
  flags->AddKeepExisting(app);
  flags->follow = AddFollowFlags(app, flags->live)->needs("--redis")->excludes("--keep-existing");
  AddFileFlags(app, flags->order);
  flags->AddTo(app);
  flags->AddMaxRate(app);
  app.footer(
      "From Redis it copies database 0 but for its streams and the types of modules, with the\n"
      "expiry of keys and fields. It exits with 1 if it leaves anything out. Without --follow it\n"
      "exits with 1 if the source is written to meanwhile, unless you give --keep-existing.\n\n"
      "The cut-over of --follow compares every key, and leaves the source refusing writes.\n\n"
      "A file is checked whole first. A bad one names its line, and loads nothing.\n\n"
      "Examples:\n  gimbal import --file users.csv --servers 127.0.0.1:7000\n"
      "  gimbal import --redis 127.0.0.1:6379 --servers 127.0.0.1:7000");
  return [flags] {
    return flags->Run("Imported", [&](const auto& options) { return Import(*flags, options); });
  };
}

const Subcommand kImport("import", "Load data from a running Redis, or from a file", Define);

}  // namespace
}  // namespace gimbal::import_command
