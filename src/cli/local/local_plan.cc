#include "cli/local/local_plan.h"

#include <fmt/format.h>

#include <filesystem>

#include "cli/local/local_secrets.h"
#include "node/coordinator/coordinator_service.h"
#include "node/server/server.h"

namespace gimbal {
namespace {

// From --port: the servers, then the coordinators, then etcd, then the gateways.
constexpr int kCoordinatorOffset = 400;
constexpr int kEtcdOffset = kCoordinatorOffset + kLocalCoordinatorsMax * kCoordinatorPortCount;
constexpr int kEtcdPortCount = 2;
constexpr int kGatewayOffset = 430;

std::string Url(int port) { return fmt::format("https://{}:{}", kLocalHost, port); }

// Gives the latest process these flags, each with its file of secrets.
void Secure(LocalPlan& plan, std::initializer_list<std::pair<std::string, const char*>> flags) {
  const LocalSecrets secrets("..");  // Each runs in its own folder.
  for (const auto& [flag, file] : flags) {
    plan.processes.back().command.push_back(flag + "=" + secrets.PathOf(file));
  }
}

// Returns their URLs for clients. Both ports always need a certificate, since etcd serves clients
// at both, and would otherwise do what any process or web page asks of it.
std::string AddEtcd(const LocalOptions& options, LocalPlan& plan) {
  const auto port_of = [&](int i) { return options.port + kEtcdOffset + i * kEtcdPortCount; };
  std::vector<std::string> clients;
  std::vector<std::string> peers;
  for (int i = 0; i < options.etcd_members; ++i) {
    clients.push_back(Url(port_of(i)));
    peers.push_back(fmt::format("etcd{}={}", i + 1, Url(port_of(i) + 1)));
  }
  for (int i = 0; i < options.etcd_members; ++i) {
    const std::string name = fmt::format("etcd{}", i + 1);
    const std::string peer = Url(port_of(i) + 1);
    plan.processes.push_back(
        {name,
         port_of(i),
         kEtcdPortCount,
         {"etcd", "--name=" + name, "--data-dir=data", "--listen-client-urls=" + clients[i],
          "--advertise-client-urls=" + clients[i], "--listen-peer-urls=" + peer,
          "--initial-advertise-peer-urls=" + peer,
          fmt::format("--initial-cluster={}", fmt::join(peers, ",")), "--heartbeat-interval=30",
          "--election-timeout=300", "--logger=zap"}});
    for (const std::string prefix : {"--", "--peer-"}) {
      Secure(plan, {{prefix + "cert-file", LocalSecrets::kCertificate},
                    {prefix + "key-file", LocalSecrets::kKey},
                    {prefix + "trusted-ca-file", LocalSecrets::kCertificate}});
      plan.processes.back().command.push_back(prefix + "client-cert-auth");
    }
  }
  return fmt::to_string(fmt::join(clients, ","));
}

void AddGimbal(LocalPlan& plan, const LocalOptions& options, const char* role, int index, int port,
               int port_count, const std::vector<std::string>& flags) {
  const std::string name = fmt::format("{}{}", role[0], index + 1);
  std::vector<std::string> command = {std::filesystem::read_symlink("/proc/self/exe"),
                                      role,
                                      "--name",
                                      name,
                                      "--host",
                                      kLocalHost,
                                      "--port",
                                      std::to_string(port)};
  command.insert(command.end(), flags.begin(), flags.end());
  plan.processes.push_back({name, port, port_count, command});
  if (!options.secure) return;
  Secure(plan, {{"--secret-file", LocalSecrets::kPeerSecret},
                {"--token-file", LocalSecrets::kToken},
                {"--tls-ca", LocalSecrets::kCertificate},
                {"--tls-cert", LocalSecrets::kCertificate},
                {"--tls-key", LocalSecrets::kKey}});
}

}  // namespace

absl::StatusOr<LocalPlan> LocalPlan::For(const LocalOptions& options) {
  const int server_ports = ServerPortCount(options.threads);
  if (options.servers * server_ports > kCoordinatorOffset) {
    return absl::InvalidArgumentError(
        fmt::format("{} servers of {} threads need more than the {} ports that there are for them",
                    options.servers, options.threads, kCoordinatorOffset));
  }
  if (options.port + kGatewayOffset + options.servers > UINT16_MAX) {
    return absl::InvalidArgumentError("--port is too high");
  }

  LocalPlan plan;
  const std::string etcd = AddEtcd(options, plan);
  for (int i = 0; i < options.coordinators; ++i) {
    const int port = options.port + kCoordinatorOffset + i * kCoordinatorPortCount;
    AddGimbal(plan, options, "coordinator", i, port, kCoordinatorPortCount, {"--etcd", etcd});
    Secure(plan, {{"--etcd-ca", LocalSecrets::kCertificate},
                  {"--etcd-cert", LocalSecrets::kCertificate},
                  {"--etcd-key", LocalSecrets::kKey}});
    plan.processes.back().standby = i > 0;
    plan.coordinators.push_back({kLocalHost, static_cast<uint16_t>(port)});
    plan.coordinator_list += (i > 0 ? "," : "") + plan.coordinators.back().ToString();
  }
  for (int i = 0; i < options.servers; ++i) {
    const auto gateway_port = static_cast<uint16_t>(options.port + kGatewayOffset + i);
    plan.gateways.push_back({kLocalHost, gateway_port});
    AddGimbal(plan, options, "server", i, options.port + i * server_ports, server_ports,
              {"--coordinators", plan.coordinator_list, "--threads",
               std::to_string(options.threads), "--memory", std::to_string(options.memory_bytes),
               "--gateway-port", std::to_string(gateway_port)});
    if (options.secure) Secure(plan, {{"--users-file", LocalSecrets::kUsers}});
    if (!options.no_disk) plan.processes.back().command.emplace_back("--data-dir=data");
  }
  return plan;
}

}  // namespace gimbal
