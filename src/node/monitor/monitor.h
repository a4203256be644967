#pragma once

// What every process answers over HTTP for those who watch it; see docs/operations.md.

#include <absl/status/statusor.h>

#include <functional>
#include <string>

#include "node/http/http_server.h"
#include "node/monitor/metrics.h"

namespace gimbal {

// How a process is at one moment.
struct Checkup {
  // What it is doing, or why it cannot serve.
  absl::StatusOr<std::string> serving;
  // As `serving`, but it also fails until a rolling restart may go on to the next process.
  absl::StatusOr<std::string> readiness;
  Metrics metrics;
};

// A thread that takes longer to answer is stuck.
inline constexpr Duration kCheckupWaitMax = 2s;

// Adds /metrics, /healthz, /servingz and /readyz. `examine` runs on HTTP threads, and fails
// only if the process is stuck.
void AddMonitorRoutes(HttpServer& http, const std::function<absl::StatusOr<Checkup>()>& examine);

}  // namespace gimbal
