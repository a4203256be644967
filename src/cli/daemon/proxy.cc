#include "proxy/proxy.h"

#include <memory>
#include <string>

#include "cli/credential_flags.h"
#include "cli/daemon/daemon.h"
#include "cli/flags.h"
#include "cli/subcommand.h"

namespace gimbal {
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

absl::Status Run(const proxy::ProxyOptions& options) {
  if (options.memory_bytes < kMemoryMin) {
    return absl::InvalidArgumentError("--memory must be at least 128M");
  }
  return RunUntilStopped<proxy::Proxy>(options);
}

Action Define(CLI::App& app) {
  auto options = std::make_shared<proxy::ProxyOptions>();
  options->identity.port = 6379;
  AddIdentityFlags(app, options->identity);
  app.get_option("--name")->required(false)->description(
      "The name in the proxy's log and metrics. The default is \"proxy\".");
  AddUsersFlag(app, options->identity.credentials);
  AddEndpointsFlag(app, "--servers", options->servers,
                   "The addresses of one or more servers of the cluster.")
      ->required();
  AddLoginFlags(app, options->login, "cluster");
  app.add_option("--socket", options->socket_path,
                 "Also listen on this Unix socket, which does not use TLS.")
      ->type_name("PATH");
  app.add_option(
         "--threads", options->threads,
         "The number of threads. Each has its own connections to the servers. The default is 1.")
      ->check(CLI::Range(1, kThreadsMax));
  AddBusyPollFlag(
      app, options->busy_poll,
      "Whether a thread polls instead of sleeping, which lowers latency. With on, each thread uses "
      "a whole core. With auto, the default, it polls for up to 200 us while it awaits replies.");
  AddSizeFlag(app, "--memory", options->memory_bytes,
              "The approximate limit on memory for requests and replies. The default is 512M.");
  AddMillisecondsFlag(app, "--timeout-ms", options->timeouts.request,
                      "Give up on a request this long after it arrived. The default is 3000.");
  AddMillisecondsFlag(app, "--read-deadline-ms", options->timeouts.read,
                      "Give up on a read this long after it arrived. In an MGET, each late key "
                      "gets a TRYAGAIN element. The default is --timeout-ms.");
  app.footer(
      "Clients connect to --port as they would to a single Redis server. /metrics, /healthz and\n"
      "/readyz are at --port + 1. --users-file and the --tls flags apply to the proxy's own\n"
      "clients. The --cluster flags say how the proxy logs in to the servers.\n\n"
      "On SIGTERM the proxy answers the requests that it has read, and exits. SIGHUP makes it\n"
      "reload its users, token and certificates.\n\n"
      "Example:\n"
      "  gimbal proxy --servers 127.0.0.1:7000 --port 6379 --read-deadline-ms 8");
  return [options] { return Run(*options); };
}

const Subcommand kProxy("proxy", "Run a proxy, through which any Redis client uses the cluster",
                        Define);

}  // namespace
}  // namespace gimbal
