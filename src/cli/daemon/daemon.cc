#include "cli/daemon/daemon.h"

#include <absl/strings/ascii.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <csignal>
#include <utility>

#include "cli/credential_flags.h"
#include "cli/daemon/config_file.h"

namespace gimbal {
namespace {

// If standard error blocks, the oldest lines beyond these are lost; a shard never waits for it.
constexpr size_t kLogLinesQueuedMax = 4096;

sigset_t HandledSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGHUP);
  sigaddset(&signals, SIGUSR2);
  return signals;
}

void LogReload(const absl::Status& reloaded) {
  if (reloaded.ok()) return spdlog::info("SIGHUP: the credentials have been reloaded");
  spdlog::error("SIGHUP: the old credentials stay in force: {}", std::string(reloaded.message()));
}

// A handover takes as long as the data does, so no fixed timeout suits it.
void AskForTimeToStop() {
  static std::chrono::steady_clock::time_point next;
  const auto now = std::chrono::steady_clock::now();
  if (now < next) return;
  next = now + 1s;
  sd_notify(0, "STOPPING=1\nEXTEND_TIMEOUT_USEC=60000000");
}

std::string CheckName(const std::string& name) {
  const bool plain = std::ranges::all_of(
      name, [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.'; });
  return plain && !name.empty() && name.size() <= 64 ? "" : "use 1 to 64 letters, digits or -_.";
}

}  // namespace

void AddIdentityFlags(CLI::App& app, Identity& identity) {
  AddConfigFlag(app);
  app.add_option("--name", identity.name, "Unique in the cluster, and kept across restarts")
      ->required()
      ->check(CheckName);
  app.add_option("--host", identity.host, "The address or name that others are told")
      ->capture_default_str();
  app.add_option("--bind", identity.bind, "The address to listen on [the host]");
  app.add_option("--port", identity.port, "The first of its ports")
      ->capture_default_str()
      ->check(CLI::Range(1, UINT16_MAX).description(""));
  AddCredentialFlags(app, identity.credentials);
  // It saves setting up credentials. It is off because whoever reaches the ports can then read,
  // change or destroy everything; turn it on only in a network that you trust. No gain was
  // measured. See journal/who-may-connect.md.
  app.add_flag("--insecure", identity.insecure, "Listen beyond loopback without credentials");
}

// It goes into MOVED and CLUSTER NODES as it is, and need not resolve here.
std::string CheckAnnouncedHost(const std::string& host) {
  const auto is_allowed = [](char c) {
    return std::isalnum(static_cast<unsigned char>(c)) != 0 ||
           std::string_view(".-_:").find(c) != std::string_view::npos;
  };
  const bool is_host = !host.empty() && host.size() <= 253 &&
                       std::ranges::all_of(host, is_allowed) &&
                       std::ranges::count(host, ':') != 1 && host != "0.0.0.0" && host != "::";
  return is_host ? "" : "give an address or a name that clients can connect to, without a port";
}

void AddAnnounceFlags(CLI::App& app, Identity& identity) {
  app.add_option("--announce-host", identity.announced.host,
                 "What clients are told instead of --host, as behind a NAT")
      ->check(CheckAnnouncedHost);
  app.add_option("--announce-port", identity.announced.port,
                 "What clients are told instead of --port")
      ->check(CLI::Range(1, UINT16_MAX).description(""));
}

void BeginDaemon(const std::string& name) {
  const sigset_t signals = HandledSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // A limit on file sizes is a full disk: an alarm, not the end.
  std::signal(SIGXFSZ, SIG_IGN);
  spdlog::init_thread_pool(kLogLinesQueuedMax, 1,
                           [] { pthread_setname_np(pthread_self(), "log"); });
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(name));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
}

bool HandleSignals(const SignalHandlers& handlers) {
  const sigset_t signals = HandledSignals();
  const timespec gap{.tv_nsec = Duration(5ms).count()};
  bool signalled = false;
  sd_notify(0, "READY=1");
  for (bool leaving = false; !leaving || !handlers.has_left();) {
    if (leaving && !handlers.starts_again()) AskForTimeToStop();
    siginfo_t details{};
    const int signal = sigtimedwait(&signals, &details, leaving ? &gap : nullptr);
    if (signal == SIGHUP) {
      LogReload(handlers.reload());
    } else if (signal > 0) {
      const LeaveOrder order{signal, details.si_code == SI_QUEUE, details.si_pid == getppid()};
      if (!order.is_own && std::exchange(signalled, true)) {
        spdlog::warn("stopping at once");
        return false;
      }
      if (!leaving) spdlog::info("stopping on SIG{}", sigabbrev_np(signal));
      if (!std::exchange(leaving, true) || !order.is_own) handlers.leave(order);
    }
  }
  return true;
}

}  // namespace gimbal
