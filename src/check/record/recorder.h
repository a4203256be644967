#pragma once

// Runs the workload against a real cluster.

#include <absl/status/status.h>

#include <functional>
#include <string>
#include <vector>
#include "check/workload/workload.h"
#include "gimbal/client.h"
#include "io/net/address.h"

namespace gimbal::check {

struct RecorderOptions {
  std::vector<Endpoint> cluster;
  client::Login login;
  WorkloadOptions workload;
  // Requests leave on schedule whether or not earlier ones were answered, so that one silent
  // server does not stop the watch on the others.
  double rate = 5000;
  Duration length = 10s;
  uint32_t stale_percent = 10;
  bool wall_clock = false;
  // Through the client library, instead of straight to the servers. Not with a compound workload.
  bool through_library = false;
};

struct RecorderHooks {
  std::function<void(const Operation&)> record;
  std::function<void(std::string_view phase)> announce;
  std::function<bool()> interrupted;  // Ends the load early; the read-back still follows.
};

// Fails only if no server tells it the map.
absl::Status Record(const RecorderOptions& options, const RecorderHooks& hooks);

}  // namespace gimbal::check
