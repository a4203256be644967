#include <absl/strings/ascii.h>

#include "cli/daemon/daemon.h"
#include "cli/subcommand.h"
#include "io/etcd/etcd_gateway.h"
#include "node/coordinator/coordinator_service.h"

namespace gimbal::coordinator_command {
namespace {

struct Flags {
  CoordinatorOptions options;
  std::string etcd;
  TlsFiles etcd_tls;
  std::string etcd_user;
  std::string etcd_password_file;
  std::string etcd_prefix = EtcdCluster().prefix;
  int grace_ms = 0;
};

absl::Status Run(Flags flags) {
  const auto etcd = EtcdCluster::Parse(flags.etcd, flags.etcd_tls);
  if (!etcd.ok()) return etcd.status();
  flags.options.etcd = *etcd;
  flags.options.etcd.prefix = flags.etcd_prefix + (flags.etcd_prefix.ends_with('/') ? "" : "/");
  if (!flags.etcd_user.empty()) {
    const auto password = ReadSecret(flags.etcd_password_file, 1);
    if (!password.ok()) return password.status();
    flags.options.etcd.user = flags.etcd_user;
    flags.options.etcd.password = *password;
  }
  flags.options.grace = std::chrono::milliseconds(flags.grace_ms);
  return RunUntilStopped<CoordinatorService>(flags.options);
}

std::string CheckPrefix(const std::string& prefix) {
  const bool is_plain = std::ranges::all_of(prefix, absl::ascii_isgraph);
  return is_plain && !prefix.empty() && prefix.size() <= 64 ? ""
                                                            : "use 1 to 64 printable characters";
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddIdentityFlags(app, flags->options.identity);
  app.add_option("--etcd", flags->etcd, "Every member of etcd")->type_name("URL[,...]")->required();
  app.add_option("--etcd-ca", flags->etcd_tls.ca, "For https: who signed etcd's certificate")
      ->type_name("FILE");
  CLI::Option* certificate =
      app.add_option("--etcd-cert", flags->etcd_tls.certificate, "The certificate to show to etcd")
          ->type_name("FILE");
  certificate->needs(
      app.add_option("--etcd-key", flags->etcd_tls.key, "Its key")->type_name("FILE"));
  CLI::Option* user = app.add_option("--etcd-user", flags->etcd_user, "Whom to log in to etcd as");
  CLI::Option* password =
      app.add_option("--etcd-password-file", flags->etcd_password_file, "Has that user's password")
          ->type_name("FILE");
  user->needs(password);
  password->needs(user);
  app.add_option("--etcd-prefix", flags->etcd_prefix,
                 "Starts the cluster's keys; each needs its own")
      ->capture_default_str()
      ->check(CheckPrefix);
  // With 1000, a network that caused a false failover every ten seconds caused none in ten minutes
  // (journal/what-scale-broke.md). It is off because a crash then cost 1.7 s instead of 0.43, and
  // the coordinator now waits longer by itself while the network is unsteady
  // (journal/sitting-out-silences.md). Turn it on if servers are still declared down falsely.
  app.add_option("--grace-ms", flags->grace_ms,
                 "Extra silence to sit out always; 400 is, anyway, while the network is unsteady")
      ->check(CLI::Range(0, 60'000))
      ->capture_default_str();
  // The cluster then serves again within seconds of its disks having loaded, with nobody awake. It
  // is off because it gives up the last moments' acknowledged writes without anyone's consent. Turn
  // it on if an outage costs more than those do (journal/fresh-starts-and-unattended-recovery.md).
  app.add_flag("--auto-recover", flags->options.auto_recover,
               "After a power cut, run `gimbal recover` once every disk is back and fresh");
  app.footer(
      "Run three: one is active and the others stand by. Admin commands and the HTTP API use\n"
      "--port, and servers --port + 1. For quick failover, start etcd with\n"
      "--heartbeat-interval 30 --election-timeout 300. SIGHUP reloads its token and "
      "certificates.\n\n"
      "Examples:\n"
      "  gimbal coordinator --name c1 --port 7400 --etcd http://127.0.0.1:2379\n"
      "  gimbal coordinator --config /etc/gimbal/coordinator.conf");
  return [flags] { return Run(*flags); };
}

const Subcommand kCoordinator("coordinator", "Run a coordinator, which decides where data lives",
                              Define);

}  // namespace
}  // namespace gimbal::coordinator_command
