#include "cli/daemon.h"
#include "cli/subcommand.h"
#include "io/etcd_gateway.h"
#include "node/coordinator_service.h"

namespace gimbal {
namespace {

struct Flags {
  CoordinatorOptions options;
  std::string etcd;
};

absl::Status Run(Flags flags) {
  const auto members = EtcdGateway::ParseUrls(flags.etcd);
  if (!members.ok()) return members.status();
  flags.options.etcd = *members;
  return RunUntilStopped<CoordinatorService>(flags.options);
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddIdentityFlags(app, flags->options.identity);
  app.add_option("--etcd", flags->etcd, "Every member of etcd")->type_name("URL[,...]")->required();
  app.footer(
      "Run three: one is active and the others stand by. Admin commands and the HTTP API use\n"
      "--port, and servers --port + 1. For quick failover, start etcd with\n"
      "--heartbeat-interval 30 --election-timeout 300.\n\n"
      "Examples:\n"
      "  gimbal coordinator --name c1 --port 7400 --etcd http://127.0.0.1:2379\n"
      "  gimbal coordinator --config /etc/gimbal/coordinator.conf");
  return [flags] { return Run(*flags); };
}

const Subcommand kCoordinator("coordinator", "Run a coordinator, which decides where data lives",
                              Define);

}  // namespace
}  // namespace gimbal
