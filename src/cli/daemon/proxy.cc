#include "node/proxy/proxy.h"

#include <memory>
#include <string>

#include "cli/credential_flags.h"
#include "cli/daemon/daemon.h"
#include "cli/flags.h"
#include "cli/subcommand.h"

namespace gimbal::proxy_command {
namespace {

constexpr int kThreadsMax = 128;
constexpr uint64_t kMemoryMin = uint64_t{128} << 20;
// The library's limit, since servers remember a write for only 60 s.
constexpr double kTimeoutMsMax = 50'000;

template <typename Target>
void AddMillisecondsFlag(CLI::App& app, const std::string& name, Target& duration,
                         const std::string& help) {
  app.add_option_function<double>(
         name, [&duration](double ms) { duration = std::chrono::round<Duration>(ms * 1ms); }, help)
      ->type_name("MS")
      ->check(CLI::Range(0.1, kTimeoutMsMax).description(""));
}

absl::Status Run(const ProxyOptions& options) {
  if (options.memory_bytes < kMemoryMin) {
    return absl::InvalidArgumentError("--memory must be at least 128M");
  }
  return RunUntilStopped<Proxy>(options);
}

Action Define(CLI::App& app) {
  auto options = std::make_shared<ProxyOptions>();
  options->identity.port = 6379;
  AddIdentityFlags(app, options->identity);
  AddAnnounceFlags(app, options->identity);
  app.get_option("--name")->required(false)->description("For its log and metrics [proxy]");
  AddUsersFlag(app, options->identity.credentials);
  AddEndpointsFlag(app, "--servers", options->servers, "Any servers of the cluster")->required();
  AddLoginFlags(app, options->login, "cluster");
  // It keeps reads from crossing zones, which clouds charge for. It is off because the proxy cannot
  // find its zone out; turn it on if each zone has about as many clients. See
  // journal/one-client-core.md.
  app.add_option("--zone", options->zone,
                 "Read from the copy whose server has this --zone, unless it is slow");
  // It spares local clients TCP, and lets a file's permissions say who may connect. It is off
  // because it needs a path; turn it on when the clients are on the proxy's machine. No gain was
  // measured. See journal/the-proxy.md for the proxy's other costs.
  app.add_option("--socket", options->socket_path, "Also listen on this Unix socket, without TLS")
      ->type_name("PATH");
  app.add_option("--threads", options->threads, "Each has one connection to each server [1]")
      ->check(CLI::Range(1, kThreadsMax));
  AddSizeFlag(app, "--memory", options->memory_bytes,
              "About the most that it may take for requests and replies [512M]");
  AddMillisecondsFlag(app, "--timeout-ms", options->timeouts.request,
                      "How long it tries a request before it gives up [1800]");
  // With it, one slow server does not make a whole MGET late. It is off because reads then fail
  // that would have been answered a little later; turn it on where a late answer is worthless, as
  // in an auction. No gain was measured, and the journal has no entry for it.
  AddMillisecondsFlag(app, "--read-deadline-ms", options->timeouts.read,
                      "Give up on a read this long after it arrived. In an MGET each late key gets "
                      "a TRYAGAIN element [the timeout]");
  app.footer(
      "Clients connect to --port as to a single Redis server. /metrics, /healthz and /readyz are\n"
      "at --port + 1. --users-file and --tls-cert are for its own clients; the --cluster flags\n"
      "say how it logs in to the servers.\n\n"
      "On SIGTERM it answers what it has read, and exits. SIGHUP reloads its users, token and\n"
      "certificates.\n\n"
      "Example:\n"
      "  gimbal proxy --servers 127.0.0.1:7000 --port 6379 --read-deadline-ms 8");
  return [options] { return Run(*options); };
}

const Subcommand kProxy("proxy", "Run a proxy, through which any Redis client uses the cluster",
                        Define);

}  // namespace
}  // namespace gimbal::proxy_command
