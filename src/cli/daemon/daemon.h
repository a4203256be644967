#pragma once

// What `gimbal server`, `gimbal coordinator` and `gimbal proxy` share.

#include <absl/status/status.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "node/identity.h"

namespace gimbal {

// With --config, and so before any other flag.
void AddIdentityFlags(CLI::App& app, Identity& identity);
// For those that tell clients where to connect.
void AddAnnounceFlags(CLI::App& app, Identity& identity);

// Sets up logging and signals. Call it before any thread starts.
void BeginDaemon(const std::string& name);

// What signals do to a running service.
struct SignalHandlers {
  // On SIGHUP.
  std::function<absl::Status()> reload;
  // On the first SIGTERM or SIGINT.
  std::function<void()> leave;
  std::function<bool()> has_left;
};

// Returns when the service has left, or on a second SIGTERM or SIGINT. One that is sent by
// sigqueue() asks the service to leave but is not counted, so it can safely be repeated.
void HandleSignals(const SignalHandlers& handlers);

template <typename Service, typename Options>
absl::Status RunUntilStopped(const Options& options) {
  BeginDaemon(options.identity.name);
  const auto service = Service::Start(options);
  if (!service.ok()) return service.status();
  HandleSignals({.reload = [&] { return (*service)->ReloadCredentials(); },
                 .leave = [&] { (*service)->Leave(); },
                 .has_left = [&] { return (*service)->HasLeft(); }});
  return absl::OkStatus();
}

}  // namespace gimbal
