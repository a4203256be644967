#pragma once

// What `gimbal server`, `gimbal coordinator` and `gimbal proxy` share.

#include <absl/status/status.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <utility>

#include "node/identity.h"

namespace gimbal {

// With --config, and so before any other flag.
void AddIdentityFlags(CLI::App& app, Identity& identity);
// For those that tell clients where to connect.
void AddAnnounceFlags(CLI::App& app, Identity& identity);
// Returns what is wrong with it; empty if nothing is.
std::string CheckAnnouncedHost(const std::string& host);

// Sets up logging and signals. Call it before any thread starts.
void BeginDaemon(const std::string& name);

// Who wants a service to leave.
struct LeaveOrder {
  // SIGTERM, SIGINT or SIGUSR2. The last says that its sender will start it again.
  int signal = 0;
  // The service has asked itself, by sigqueue().
  bool is_own = false;
  bool is_from_parent = false;
};

// What signals do to a running service.
struct SignalHandlers {
  // On SIGHUP.
  std::function<absl::Status()> reload;
  // For the first order and, if that was its own, for the first from outside too.
  std::function<void(const LeaveOrder&)> leave;
  std::function<bool()> has_left;
  std::function<bool()> starts_again = [] { return false; };
};

// Returns when the service has left, or on a second SIGTERM or SIGINT. One that is sent by
// sigqueue() asks the service to leave but is not counted, so it can safely be repeated.
// Returns whether it has left.
bool HandleSignals(const SignalHandlers& handlers);

template <typename Service, typename Options>
absl::Status RunUntilStopped(const Options& options) {
  BeginDaemon(options.identity.name);
  const auto service = Service::Start(options);
  if (!service.ok()) return service.status();
  HandleSignals({.reload = [&] { return (*service)->ReloadCredentials(); },
                 .leave =
                     [&, leaving = false](const LeaveOrder&) mutable {
                       if (!std::exchange(leaving, true)) (*service)->Leave();
                     },
                 .has_left = [&] { return (*service)->HasLeft(); }});
  return absl::OkStatus();
}

}  // namespace gimbal
