#include "cli/credential_flags.h"
#include "cli/flags.h"
#include "cli/subcommand.h"
#include "cli/transfer/file_flags.h"
#include "cli/transfer/follow.h"
#include "cli/transfer/transfer_command.h"
#include "transfer/file/import_file.h"

namespace gimbal::import_command {
namespace {

struct Flags : TransferFlags {
  std::vector<Endpoint> redis;
  client::Login redis_login;
  bool follow = false;
  bool overwrite = false;
  transfer::FileOrder order;
};

absl::StatusOr<transfer::Tally> Import(const Flags& flags, const transfer::Options& options) {
  if (flags.follow && flags.order.file.empty()) {
    return RunFollow(options, {flags.redis, flags.redis_login, flags.overwrite});
  }
  if (flags.redis.size() + (flags.order.file.empty() ? 0 : 1) != 1) {
    return absl::InvalidArgumentError("give either --file, or --redis with one address");
  }
  return flags.redis.empty() ? ImportFile(options, flags.order)
                             : ImportRedis(options, flags.redis.front(), flags.redis_login);
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddEndpointsFlag(app, "--redis", flags->redis,
                   "A running Redis, any node of a Redis Cluster, or servers of Gimbal");
  AddLoginFlags(app, flags->redis_login, "redis");
  flags->AddKeepExisting(app);
  AddFileFlags(app, flags->order);
  // With it, writers stop for seconds and not for the whole copy. It is off because it needs a
  // replica's rights and ends by fencing the source; turn it on to leave a Redis that is in use.
  // See journal/following-redis.md.
  app.add_flag("--follow", flags->follow, "Keep up with the source's writes until the cut-over")
      ->needs("--redis")
      ->excludes("--keep-existing");
  // It lets an import that was stopped begin again. It is off because it deletes keys. See the
  // same.
  app.add_flag("--overwrite", flags->overwrite,
               "Follow though the cluster has keys, and delete those that the source lacks")
      ->needs("--follow");
  flags->AddTo(app);
  flags->AddMaxRate(app);
  app.footer(
      "From Redis it copies database 0 but for its streams and the types of modules, with the\n"
      "expiry of keys and fields. It exits with 1 if it leaves anything out.\n\n"
      "With --follow it also copies later writes, compares every key, and says when it is ready.\n"
      "SIGINT or SIGTERM then cuts over: the source refuses writes from then on, and the import\n"
      "exits when the cluster has the last one. A second signal ends it at once.\n\n"
      "With --follow from Gimbal, the cluster becomes a standby, which refuses writes. The import\n"
      "goes on from where the last one stopped. Only SIGINT switches; SIGTERM just ends it.\n\n"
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
