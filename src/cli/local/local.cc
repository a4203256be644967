#include <absl/strings/match.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <csignal>

#include "cli/admin/admin_command.h"
#include "cli/admin/init.h"
#include "cli/admin/shutdown.h"
#include "cli/flags.h"
#include "cli/local/local_etcd.h"
#include "cli/local/local_folder.h"
#include "cli/local/local_plan.h"
#include "cli/local/local_process.h"
#include "cli/local/local_secrets.h"
#include "cli/local/local_shape.h"
#include "cli/subcommand.h"
#include "io/net/socket.h"
#include "io/system_clock.h"
#include "node/server/cpus.h"
#include "node/server/server.h"
#include "wire/disk_status.h"

namespace gimbal {

namespace {

namespace fs = std::filesystem;

constexpr Duration kStartPatience = 60s;

struct Flags {
  std::string dir;
  LocalOptions options;
  bool json = false;
  bool force = false;
};

volatile std::sig_atomic_t interrupted = 0;

absl::Status CheckStopped(const fs::path& dir) {
  for (const LocalProcess& process : LocalProcess::In(dir)) {
    if (!process.RunningPid()) continue;
    return absl::FailedPreconditionError(fmt::format(
        "a cluster is running there; stop it with `gimbal local down --dir {}`", dir.string()));
  }
  return absl::OkStatus();
}

absl::Status CheckPortsFree(const LocalPlan& plan, std::string_view advice) {
  std::vector<Endpoint> wanted = plan.gateways;
  for (const LocalPlan::Process& process : plan.processes) {
    for (int i = 0; i < process.port_count; ++i) {
      wanted.push_back({kLocalHost, static_cast<uint16_t>(process.first_port + i)});
    }
  }
  for (const Endpoint& endpoint : wanted) {
    const auto probe = Socket::Listen(endpoint);
    if (probe.ok()) continue;
    return absl::UnavailableError(std::string(probe.status().message()).append(advice));
  }
  return absl::OkStatus();
}

// Where the folder's servers keep their data.
std::vector<fs::path> DataFoldersIn(const fs::path& dir) {
  std::vector<fs::path> folders;
  std::error_code error;
  for (const LocalProcess& process : LocalProcess::In(dir)) {
    const fs::path data = process.folder() / "data";
    const bool is_server = process.folder().filename().string().starts_with('s');
    if (is_server && fs::exists(data, error)) folders.push_back(data);
  }
  return folders;
}

// The folder's, with any new --memory.
absl::StatusOr<LocalOptions> ShapeToResume(const fs::path& dir, const CLI::App& up,
                                           const LocalOptions& given) {
  std::optional<LocalOptions> shape = ReadShape(dir);
  if (!shape) return absl::DataLossError((dir / kShapeFile).string() + " cannot be read");
  for (const auto& [flag, field] :
       {std::pair("--servers", &LocalOptions::servers),
        std::pair("--threads", &LocalOptions::threads), std::pair("--port", &LocalOptions::port),
        std::pair("--etcd-members", &LocalOptions::etcd_members),
        std::pair("--coordinators", &LocalOptions::coordinators)}) {
    if (up.count(flag) == 0 || given.*field == *shape.*field) continue;
    return absl::FailedPreconditionError(fmt::format(
        "the cluster there has {} {}; remove the folder to start a new one", flag, *shape.*field));
  }
  if (given.secure && !shape->secure) {
    return absl::FailedPreconditionError(
        "the cluster there is not --secure; remove the folder to start a new one");
  }
  if (given.no_disk) {
    return absl::FailedPreconditionError(
        "the cluster there has disks; remove the folder to start one with --no-disk");
  }
  if (up.count("--memory") > 0) shape->memory_bytes = given.memory_bytes;
  return *shape;
}

// Its data went with its servers, so its map would describe only losses.
absl::Status ClearEarlierCluster(const fs::path& dir, const LocalPlan& plan) {
  if (const std::vector<fs::path> data = DataFoldersIn(dir); !data.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("{} may hold data, but {} is missing. Put that back, or start each process "
                    "with its script; or remove the folder to start a new cluster",
                    data.front().string(), (dir / kShapeFile).string()));
  }
  std::error_code error;
  for (const LocalProcess& process : LocalProcess::In(dir)) fs::remove_all(process.folder(), error);
  for (const LocalPlan::Process& process : plan.processes) {
    if (!fs::exists(dir / process.name, error)) continue;
    return absl::FailedPreconditionError((dir / process.name).string() + " is in the way");
  }
  return absl::OkStatus();
}

absl::Status CheckAlive(const std::vector<LocalProcess>& processes) {
  if (interrupted != 0) return absl::CancelledError("interrupted");
  for (const LocalProcess& process : processes) {
    if (process.RunningPid()) continue;
    return absl::AbortedError(fmt::format("{} has stopped; its log ends: {}",
                                          process.folder().string(), process.LastLogLine()));
  }
  return absl::OkStatus();
}

bool NeedsRecovery(const absl::StatusOr<Json>& status) {
  return status.ok() &&
         std::ranges::all_of((*status)["servers"],
                             [](const Json& s) { return s["state"] == "up"; }) &&
         std::ranges::any_of((*status)["tablets"],
                             [](const Json& t) { return !t["disks"].empty(); });
}

AdminLogin LoginFor(const fs::path& dir, const LocalOptions& options) {
  return options.secure ? LocalSecrets(dir).Login() : AdminLogin{};
}

absl::Status Start(const fs::path& dir, const LocalPlan& plan, bool standbys,
                   std::vector<LocalProcess>& running) {
  for (const LocalPlan::Process& process : plan.processes) {
    if (process.standby != standbys) continue;
    absl::Status started = running.emplace_back(dir / process.name).Start(process.command);
    if (!started.ok()) return started;
  }
  return absl::OkStatus();
}

absl::Status StartAndInit(const fs::path& dir, const LocalPlan& plan, const LocalOptions& options) {
  if (absl::Status made = LocalSecrets(dir).Make(); !made.ok()) return made;
  std::vector<LocalProcess> running;
  if (absl::Status started = Start(dir, plan, false, running); !started.ok()) return started;
  AdminClient client({plan.coordinators.front()}, LoginFor(dir, options));
  const Instant deadline = SystemClock().Now() + kStartPatience;
  while (absl::IsUnavailable(client.Get("/v1/status", 1s).status()) &&
         SystemClock().Now() < deadline) {
    if (absl::Status alive = CheckAlive(running); !alive.ok()) return alive;
  }
  if (absl::Status started = Start(dir, plan, true, running); !started.ok()) return started;
  while (true) {
    absl::Status serving = InitCluster(client, options.servers, 1s).status();
    if (absl::Status alive = CheckAlive(running); !alive.ok()) return alive;
    if (!serving.ok() && NeedsRecovery(client.Get("/v1/status", 1s))) {
      return absl::DataLossError(fmt::format(
          "the cluster was not stopped cleanly. It is running now, but its slots wait for "
          "`gimbal recover --at {}`",
          plan.coordinator_list));
    }
    if (absl::StrContains(serving.message(), "`gimbal recover`")) {
      return absl::DataLossError(fmt::format(
          "etcd has lost the cluster's map. The cluster is running now, but its slots wait for "
          "`gimbal recover --at {}`",
          plan.coordinator_list));
    }
    if (!absl::IsUnavailable(serving) || SystemClock().Now() >= deadline) return serving;
  }
}

std::string HowToLogIn(const LocalSecrets& secrets) {
  return fmt::format(
      "  export GIMBAL_TLS_CA={}\n  export GIMBAL_TOKEN_FILE={}\n  export GIMBAL_PASSWORD_FILE={}\n"
      "  export REDISCLI_AUTH=$(cat $GIMBAL_PASSWORD_FILE)\n"
      "  redis-cli --tls --cacert $GIMBAL_TLS_CA",
      secrets.PathOf(LocalSecrets::kCertificate), secrets.PathOf(LocalSecrets::kToken),
      secrets.PathOf(LocalSecrets::kPassword));
}

void PrintWelcome(const Flags& flags, const LocalPlan& plan) {
  if (flags.json) {
    const std::string server = fmt::format("{}:{}", kLocalHost, flags.options.port);
    Json gateways = Json::array();
    for (const Endpoint& gateway : plan.gateways) gateways.push_back(gateway.ToString());
    fmt::print(
        "{}\n",
        Json{{"server", server}, {"gateways", gateways}, {"at", plan.coordinator_list}}.dump());
    return;
  }
  fmt::print(
      "A cluster of {0} servers is serving. Each process has its log, its pid and a script that\n"
      "restarts it in {1}/NAME. The dashboard is at {5}://{6}/\n"
      "Any Redis client reaches every key at a gateway: {7} to port {9}.\n"
      "Cluster clients start at port {2}.\n\n"
      "{4} -p {8} set greeting hello\n"
      "  export GIMBAL_AT={3}\n"
      "  gimbal status\n"
      "  gimbal local down --dir {1}\n",
      flags.options.servers, flags.dir, flags.options.port, plan.coordinator_list,
      flags.options.secure ? HowToLogIn(LocalSecrets(flags.dir)) : "  redis-cli",
      flags.options.secure ? "https" : "http", plan.coordinators.front().ToString(),
      plan.gateways.front().ToString(), plan.gateways.front().port, plan.gateways.back().port);
}

absl::Status Up(Flags flags, const CLI::App& up) {
  const fs::path dir = flags.dir;
  std::error_code error;
  const bool resumes = fs::exists(dir / kShapeFile, error);
  if (resumes) {
    const auto shape = ShapeToResume(dir, up, flags.options);
    if (!shape.ok()) return shape.status();
    flags.options = *shape;
  }
  const auto plan = LocalPlan::For(flags.options);
  if (!plan.ok()) return plan.status();
  if (absl::Status stopped = CheckStopped(dir); !stopped.ok()) return stopped;
  if (auto free = CheckPortsFree(*plan, "; choose another --port"); !free.ok()) return free;
  absl::Status clear = resumes ? absl::OkStatus() : ClearEarlierCluster(dir, *plan);
  if (!clear.ok()) return clear;

  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { interrupted = 1; });
  absl::Status serving = SecureEtcdsPeers(dir, *plan);
  if (serving.ok()) serving = StartAndInit(dir, *plan, flags.options);
  const bool has_new_shape = !resumes || up.count("--memory") > 0;
  if (serving.ok() && has_new_shape) serving = WriteShape(dir, flags.options);
  if (serving.ok()) {
    PrintWelcome(flags, *plan);
  } else if (!absl::IsDataLoss(serving)) {
    LocalProcess::Stop(LocalProcess::In(dir));
    // This attempt made them, and they would be in the way of the next.
    if (!resumes && !fs::exists(dir / kShapeFile, error)) {
      for (const fs::path& data : DataFoldersIn(dir)) fs::remove_all(data, error);
    }
  }
  return serving;
}

// Otherwise its port may be another cluster's by now.
bool CoordinatorRuns(const fs::path& dir, const LocalOptions& shape) {
  return LocalPlan::For(shape).ok() && LocalProcess(dir / "c1").RunningPid();
}

absl::Status AwaitJoining(AdminClient& client, const LocalProcess& server) {
  const auto is_it = [&](const Json& listed) {
    return listed["name"] == server.folder().filename().string() && listed["state"] == "up";
  };
  const Instant deadline = SystemClock().Now() + kStartPatience;
  const auto status = Follow(client, "/v1/status", [&](const Json& now) {
    return std::ranges::any_of(now["servers"], is_it) || !server.RunningPid() ||
           SystemClock().Now() >= deadline;
  });
  if (absl::Status alive = CheckAlive({server}); !alive.ok()) return alive;
  if (!status.ok() || std::ranges::any_of((*status)["servers"], is_it)) return status.status();
  return absl::UnavailableError(server.folder().string() + " runs, but has not joined");
}

absl::Status Add(const Flags& flags) {
  const fs::path dir = flags.dir;
  std::error_code error;
  std::optional<LocalOptions> shape = ReadShape(dir, !fs::exists(dir / kShapeFile, error));
  if (!shape || CheckStopped(dir).ok()) {
    return absl::FailedPreconditionError(fmt::format(
        "no cluster is running there; start it with `gimbal local up --dir {}`", flags.dir));
  }
  ++shape->servers;
  auto plan = LocalPlan::For(*shape);
  if (!plan.ok()) return plan.status();
  plan->processes = {LocalPlan::Process(plan->processes.back())};
  plan->gateways = {Endpoint(plan->gateways.back())};
  if (absl::Status free = CheckPortsFree(*plan, ""); !free.ok()) return free;
  // First, since the server may be given data as soon as it runs, and must then be resumed too.
  if (absl::Status written = WriteShape(dir, *shape); !written.ok()) return written;

  const LocalPlan::Process& added = plan->processes.front();
  const LocalProcess server(dir / added.name);
  if (absl::Status started = server.Start(added.command); !started.ok()) return started;
  AdminClient client(plan->coordinators, LoginFor(dir, *shape));
  if (absl::Status joined = AwaitJoining(client, server); !joined.ok()) return joined;
  const std::string gateway = plan->gateways.front().ToString();
  fmt::print("{}\n",
             flags.json ? Json{{"name", added.name}, {"gateway", gateway}}.dump()
                        : fmt::format("{} has joined. Its gateway is at {}.", added.name, gateway));
  return absl::OkStatus();
}

// DATA_LOSS if some server has ended without saving. After any other error, those that have not
// saved are still running.
absl::Status SaveServers(const Flags& flags, const LocalOptions& shape) {
  std::vector<LocalProcess> servers;
  for (int i = 1; i <= shape.servers; ++i) {
    LocalProcess server(fs::path(flags.dir) / fmt::format("s{}", i));
    if (server.RunningPid()) servers.push_back(std::move(server));
  }
  Json saved = Json::array();
  if (CoordinatorRuns(flags.dir, shape)) {
    AdminClient client(LocalPlan::For(shape)->coordinators, LoginFor(flags.dir, shape));
    const auto result = ShutDownServers(client, flags.force, 1s);
    if (result.ok()) saved = (*result)["saved"];
    // Any other obstacle does not keep the servers from saving when they are signalled.
    if (absl::StrContains(result.status().ToString(), std::string(kDiskIsFailing))) {
      return result.status();
    }
  }
  if (flags.force) return absl::OkStatus();
  LocalProcess::AskToLeave(servers);
  absl::Status all;
  for (const LocalProcess& server : servers) {
    const std::string name = server.folder().filename();
    const std::string last = server.LastLogLine();
    if (server.RunningPid()) {
      return absl::AbortedError(
          fmt::format("{} has not saved its data, and is left running; --force stops it anyway. "
                      "Its log ends: {}",
                      name, last));
    }
    if (last.ends_with(kSavedEverything) || std::ranges::count(saved, Json(name)) > 0) continue;
    all.Update(absl::DataLossError(fmt::format(
        "{} stopped without saying that it had saved everything. Its log ends: {}", name, last)));
  }
  return all;
}

absl::Status Down(const Flags& flags) {
  const std::vector<LocalProcess> processes = LocalProcess::In(flags.dir);
  if (processes.empty()) return absl::NotFoundError("no cluster was started in " + flags.dir);
  const auto stopped = std::ranges::count_if(
      processes, [](const LocalProcess& p) { return p.RunningPid().has_value(); });
  const auto shape = ReadShape(flags.dir);
  absl::Status saved = shape ? SaveServers(flags, *shape) : absl::OkStatus();
  if (saved.ok() || absl::IsDataLoss(saved) || flags.force) LocalProcess::Stop(processes);
  if (!saved.ok() && !flags.force) return saved;
  fmt::print("{}\n", flags.json ? Json::object({{"stopped", stopped}}).dump()
                                : fmt::format("Stopped {} processes.", stopped));
  return absl::OkStatus();
}

void AddUpFlags(CLI::App& up, LocalOptions& options) {
  options.threads = CountCores() >= 16 ? 2 : 1;
  const auto add_count = [&up](const char* name, int& count, const char* help, int low, int high) {
    up.add_option(name, count, help)->capture_default_str()->check(CLI::Range(low, high));
  };
  add_count("--servers", options.servers, "Servers", kCopies, 100);
  add_count("--threads", options.threads, "Threads of each server", 1, 64);
  AddSizeFlag(up, "--memory", options.memory_bytes, "Memory of each server [1G]");
  add_count("--port", options.port,
            "The first server's; the first coordinator's is 400 more, and the first gateway's 430",
            1, UINT16_MAX);
  add_count("--coordinators", options.coordinators, "Coordinators", 1, kLocalCoordinatorsMax);
  add_count("--etcd-members", options.etcd_members, "Members of etcd", 1, 7);
  // It keeps this machine's other users out. It is off because every client then needs the
  // credentials, and TLS took 19 to 21 µs of CPU for an unpipelined key instead of 14 to 15. Turn
  // it on on a shared machine, or to rehearse a real installation. See journal/who-may-connect.md.
  up.add_flag("--secure", options.secure, "With TLS and credentials, made in DIR/secrets");
  // It saves the disks' space and work; journal/one-stream-on-disk.md measures what those cost. It
  // is off because the data then ends with the cluster; turn it on for tests and benchmarks.
  up.add_flag("--no-disk", options.no_disk, "Keep the data only in memory");
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.require_subcommand(1);
  CLI::App* up = app.add_subcommand(
      "up", "Start a cluster, or resume the folder's, and return when it serves");
  CLI::App* add = app.add_subcommand(
      "add", "Start one more server like the others; the balancer gives it its share");
  CLI::App* down = app.add_subcommand("down", "Stop it, with its data saved in the folder");
  for (CLI::App* verb : {up, add, down}) {
    verb->add_option("--dir", flags->dir, "Where its data, logs and pids are kept")->required();
    // It gains output that a program can read. It is off because people read text more easily; turn
    // it on in scripts. No gain was measured, and the journal has no entry for it.
    verb->add_flag("--json", flags->json, "Print the result as JSON");
  }
  AddUpFlags(*up, flags->options);
  // It stops a cluster whose disks fail or that has none. It is off because what is not saved is
  // then lost; turn it on only to give that data up. No gain was measured. See
  // journal/bugs/bug-local-down-saved-nothing.md.
  down->add_flag("--force", flags->force, "Even if some server cannot save its data");
  up->footer("Example:\n  gimbal local up --dir /tmp/gimbal --servers 6 --memory 512M");
  add->footer("Example:\n  gimbal local add --dir /tmp/gimbal");
  down->footer("Example:\n  gimbal local down --dir /tmp/gimbal");
  app.footer(
      "Example:\n  gimbal local up --dir /tmp/gimbal\n  gimbal local down --dir /tmp/gimbal");
  return [flags, up, add] {
    // Nor may others write what is made in the folder.
    umask(umask(0) | S_IWGRP | S_IWOTH);
    const auto folder = OwnFolder(flags->dir, /*make=*/up->parsed());
    if (!folder.ok()) return folder.status();
    flags->dir = *folder;
    if (up->parsed()) return Up(*flags, *up);
    return add->parsed() ? Add(*flags) : Down(*flags);
  };
}

const Subcommand kLocal("local", "Run a whole cluster on this machine: up, add, down", Define);

}  // namespace
}  // namespace gimbal
