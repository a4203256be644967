#include "server/server.h"

#include <string>

#include "cli/credential_flags.h"
#include "cli/daemon/daemon.h"
#include "cli/flags.h"
#include "cli/subcommand.h"
#include "server/cpus.h"

namespace gimbal {
namespace {

constexpr int kThreadsMax = 128;
constexpr uint64_t kMemoryMin = uint64_t{16} << 20;

// The other half is for the kernel's network work, which costs about as much as ours.
uint16_t DefaultThreads() { return std::clamp<size_t>(CountCores() / 2, 1, 16); }

absl::Status Run(ServerOptions options) {
  if (options.memory_bytes < kMemoryMin) {
    return absl::InvalidArgumentError("--memory must be at least 16M");
  }
  if (options.threads == 0) {
    options.threads = options.cpus.empty() ? DefaultThreads() : options.cpus.size();
  }
  return RunUntilStopped<Server>(options);
}

Action Define(CLI::App& app) {
  auto options = std::make_shared<ServerOptions>(ServerOptions{.threads = 0});
  AddIdentityFlags(app, options->identity);
  AddUsersFlag(app, options->identity.credentials);
  AddEndpointsFlag(app, "--coordinators", options->coordinators,
                   "The addresses of all the coordinators.")
      ->required();
  app.add_option("--threads", options->threads,
                 "The number of shards. A shard is a thread with its own share of the data. The "
                 "default is one for each of --cpus, or else half the cores, up to 16.")
      ->check(CLI::Range(1, kThreadsMax));
  AddCpusFlag(app, options->cpus, "Pin the shards to these CPUs, one each, as in 2,3,4,5.");
  AddSizeFlag(app, "--memory", options->memory_bytes,
              "The server's memory limit, which includes its backups of other servers' data. Below "
              "2G the process can exceed it a little. The default is 4G.");
  app.add_option("--zone", options->zone,
                 "The zone or rack that this server is in. The three copies of a key go to "
                 "different zones where possible.");
  app.add_option("--data-dir", options->data_dir,
                 "Also save the data in this folder, so that it survives a shutdown. Without it, "
                 "the data is only in memory.")
      ->type_name("DIR");
  AddBusyPollFlag(
      app, options->busy_poll,
      "Whether a shard polls for requests instead of sleeping, which lowers latency and uses a "
      "whole core. With auto, the default, it polls while requests are arriving, if the server has "
      "a spare core and no other thread needs the shard's core.");
  app.add_flag("--hide-backups", options->hide_backups,
               "Do not show backups to Redis Cluster clients, which then read only from owners. "
               "This is for ruby-redis 4, which otherwise sends requests to the wrong nodes.");
  app.footer(
      "A server uses the ports from --port to --port + 2 * threads + 1. Give clients --port.\n"
      "/metrics, /healthz, /servingz and /readyz are at --port + 2 * threads.\n\n"
      "On SIGTERM the server keeps serving until other servers have its data, and then exits. A\n"
      "second signal stops it without a handover. SIGHUP makes it reload its users, token and\n"
      "certificates.\n\n"
      "Examples:\n"
      "  gimbal server --name s1 --port 7000 --coordinators 127.0.0.1:7400 --memory 8G\n"
      "  gimbal server --config /etc/gimbal/server.conf");
  return [options] { return Run(*options); };
}

const Subcommand kServer("server", "Run a server, which holds data and answers clients", Define);

}  // namespace
}  // namespace gimbal
