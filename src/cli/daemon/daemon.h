#pragma once

// What `gimbal server` and `gimbal coordinator` share.

#include <absl/status/status.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "node/identity.h"

namespace gimbal {

// With --config, and so before any other flag.
void AddIdentityFlags(CLI::App& app, Identity& identity);

// Sets up logging and signals. Call it before any thread starts.
void BeginDaemon(const std::string& name);

// Returns on SIGTERM or SIGINT.
void AwaitStop();
// Returns when the service has left, or on a second signal.
void AwaitDeparture(const std::function<bool()>& has_left);

template <typename Service, typename Options>
absl::Status RunUntilStopped(const Options& options) {
  BeginDaemon(options.identity.name);
  const auto service = Service::Start(options);
  if (!service.ok()) return service.status();
  AwaitStop();
  (*service)->Leave();
  AwaitDeparture([&] { return (*service)->HasLeft(); });
  return absl::OkStatus();
}

}  // namespace gimbal
