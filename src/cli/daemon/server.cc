#include "node/server/server.h"

#include <map>
#include <string>

#include "cli/credential_flags.h"
#include "cli/daemon/daemon.h"
#include "cli/daemon/invocation.h"
#include "cli/daemon/succession.h"
#include "cli/flags.h"
#include "cli/subcommand.h"
#include "node/server/cpus.h"
#include "node/server/memory_budget.h"

namespace gimbal::server_command {
namespace {

constexpr int kThreadsMax = 128;

// The other half is for the kernel's network work, which costs about as much as ours.
uint16_t DefaultThreads() { return std::clamp<size_t>(CountCores() / 2, 1, 16); }

Endpoint GatewayAddressIn(const std::string& text) {
  const absl::StatusOr<Endpoint> endpoint = Endpoint::Parse(text);
  const std::string mistake =
      endpoint.ok() ? CheckAnnouncedHost(endpoint->host) : std::string(endpoint.status().message());
  if (!mistake.empty()) throw CLI::ValidationError("--announce-gateway", mistake);
  return *endpoint;
}

absl::Status Run(ServerOptions options, const std::optional<std::string>& terms) {
  Invocation invocation;
  PassedFiles files = Invocation::TakePassedFiles();
  const auto budget = ChooseMemoryBudget(options.memory_bytes, MachineMemory::Read());
  if (!budget.ok()) return budget.status();
  options.memory_bytes = *budget;
  if (options.threads == 0) {
    options.threads = options.cpus.empty() ? DefaultThreads() : options.cpus.size();
  }
  if (absl::Status fits = CheckAddressSpace(*budget, options.threads); !fits.ok()) return fits;
  if (terms) {
    const bool accepts = AcceptsTerms(*terms, options.OwnerOfMemory(), *budget);
    return accepts ? options.Check() : absl::FailedPreconditionError("it would not");
  }
  auto witness = Witness::Start(options.threads, options.CoordinatorsPeerPorts(),
                                options.identity.credentials, [&] { files = {}; });
  if (!witness.ok()) return witness.status();
  options.witness = *std::move(witness);
  BeginDaemon(options.identity.name);
  auto server = Server::Start(options, std::move(files));
  if (!server.ok()) return server.status();
  return ServeAndPassOn(*std::move(server), options, invocation);
}

Action Define(CLI::App& app) {
  auto options = std::make_shared<ServerOptions>(ServerOptions{.threads = 0, .memory_bytes = 0});
  AddIdentityFlags(app, options->identity);
  AddAnnounceFlags(app, options->identity);
  AddUsersFlag(app, options->identity.credentials);
  AddEndpointsFlag(app, "--coordinators", options->coordinators,
                   "Every coordinator, or a name for them all")
      ->required();
  app.add_option("--threads", options->threads,
                 "Shards, one thread each [half the cores, up to 16]")
      ->check(CLI::Range(1, kThreadsMax));
  // It spares clients the map, and gathers many clients' keys into one packet. It is off only
  // because it needs a port; the packages and `gimbal local` give it one. See docs/clients.md.
  app.add_option("--gateway-port", options->gateway.port,
                 "Where plain Redis clients reach every key of the cluster [no gateway]")
      ->check(CLI::Range(1, UINT16_MAX).description(""));
  app.add_option_function<std::string>(
         "--announce-gateway",
         [options](const std::string& text) {
           options->gateway.announced = GatewayAddressIn(text);
         },
         "Where clients reach the gateway, such as a load balancer [--gateway-port on its host]")
      ->type_name("HOST:PORT");
  app.add_option("--gateway-threads", options->gateway.threads,
                 "Fewer gather more keys into each packet [one for every two shards; the shards' "
                 "own if they leave no core]")
      ->check(CLI::Range(1, kThreadsMax));
  // Pinned shards do not queue for a CPU. Unpinned ones on 10 crowded CPUs queued for up to 18% of
  // a move, and pinned ones on 32 for none; pinning alone was not measured. It is off because only
  // the operator knows which CPUs are free; turn it on wherever the server has cores of its own.
  // See journal/crowded-machines.md.
  AddCpusFlag(app, options->cpus, "Pin the shards to these CPUs, as in 2,3,4,5");
  AddSizeFlag(app, "--memory", options->memory_bytes,
              "The most that it may take; under 2G, allow for a little more [what fits its control "
              "group's limit, or else 4G]");
  // With zones, losing a rack takes only one copy. It is off because a server cannot find out where
  // it stands; set it when machines fail together. No gain was measured, and the journal has no
  // entry for it.
  app.add_option("--zone", options->zone, "A tablet's copies go to different zones if they can");
  // With it, data outlives a shutdown and a loss of power. It is off because there is no folder
  // that suits everyone; turn it on unless the data can be made again. The gain is not one that is
  // measured; journal/one-stream-on-disk.md has the cost.
  app.add_option("--data-dir", options->data_dir,
                 "Where it keeps its data on disk [only in memory]")
      ->type_name("DIR");
  app.add_option("--busy-poll", options->busy_poll,
                 "Whether a shard polls for requests instead of sleeping, which lowers latency and "
                 "uses a whole core. With auto it does while it has requests, if the server has a "
                 "core to spare and nothing else needs the shard's [auto]")
      ->transform(CLI::CheckedTransformer(std::map<std::string, BusyPoll>{{"auto", BusyPoll::kAuto},
                                                                          {"on", BusyPoll::kOn},
                                                                          {"off", BusyPoll::kOff}})
                      .description(""))
      ->type_name("auto|on|off");
  // Only a server that is about to restart runs this.
  auto terms = std::make_shared<std::optional<std::string>>();
  app.add_option(kWouldAdoptFlag, *terms)->group("");
  app.footer(
      "It uses the ports from --port to --port + 2 * threads + 1. Cluster clients start at\n"
      "--port, and plain ones use --gateway-port.\n"
      "/metrics, /healthz, /servingz and /readyz are at --port + 2 * threads.\n\n"
      "On SIGTERM it serves until other servers have its data, and then exits. A second signal\n"
      "stops it at once. If you will start it again at once, send SIGUSR2: its data then stays\n"
      "in its --data-dir or, under systemd, in memory. SIGHUP reloads its users, token and\n"
      "certificates.\n\n"
      "Examples:\n"
      "  gimbal server --name s1 --port 7000 --coordinators 127.0.0.1:7400 --memory 8G\n"
      "  gimbal server --config /etc/gimbal/server.conf");
  return [options, terms] { return Run(*options, *terms); };
}

const Subcommand kServer("server", "Run a server, which holds data and answers clients", Define);

}  // namespace
}  // namespace gimbal::server_command
