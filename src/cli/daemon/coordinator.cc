#include "cli/daemon/daemon.h"
#include "cli/subcommand.h"
#include "io/etcd/etcd_gateway.h"
#include "server/coordinator/coordinator_service.h"

namespace gimbal {
namespace {

struct Flags {
  CoordinatorOptions options;
  std::string etcd;
  TlsFiles etcd_tls;
  int extra_timeout_ms = 0;
};

absl::Status Run(Flags flags) {
  const auto etcd = EtcdCluster::Parse(flags.etcd, flags.etcd_tls);
  if (!etcd.ok()) return etcd.status();
  flags.options.etcd = *etcd;
  flags.options.extra_timeout = std::chrono::milliseconds(flags.extra_timeout_ms);
  return RunUntilStopped<CoordinatorService>(flags.options);
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddIdentityFlags(app, flags->options.identity);
  app.add_option("--etcd", flags->etcd, "The URLs of all the members of etcd.")
      ->type_name("URL[,...]")
      ->required();
  app.add_option("--etcd-ca", flags->etcd_tls.ca,
                 "With https URLs, trust the certificate authority in this file.")
      ->type_name("FILE");
  CLI::Option* certificate = app.add_option("--etcd-cert", flags->etcd_tls.certificate,
                                            "Present the client certificate in this file to etcd.")
                                 ->type_name("FILE");
  certificate->needs(app.add_option("--etcd-key", flags->etcd_tls.key,
                                    "Read the private key of --etcd-cert from this file.")
                         ->type_name("FILE"));
  app.add_option(
         "--extra-timeout-ms,--grace-ms", flags->extra_timeout_ms,
         "Extra time to wait before a silent server is declared down. On an unsteady network the "
         "coordinator waits up to 1000 ms longer by itself, and in congestion longer still.")
      ->check(CLI::Range(0, 60'000))
      ->capture_default_str();
  app.footer(
      "Run three coordinators: one is active and the others stand by. Admin commands, the HTTP\n"
      "API and the dashboard use --port, and servers connect to --port + 1. So that etcd fails\n"
      "over quickly, start it with --heartbeat-interval 30 --election-timeout 300.\n\n"
      "SIGHUP makes the coordinator reload its token and certificates.\n\n"
      "Examples:\n"
      "  gimbal coordinator --name c1 --port 7400 --etcd http://127.0.0.1:2379\n"
      "  gimbal coordinator --config /etc/gimbal/coordinator.conf");
  return [flags] { return Run(*flags); };
}

const Subcommand kCoordinator("coordinator", "Run a coordinator, which decides where data lives",
                              Define);

}  // namespace
}  // namespace gimbal
