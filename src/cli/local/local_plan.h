#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <vector>

#include "io/net/address.h"

namespace gimbal {

struct LocalOptions {
  int servers = 5;
  int coordinators = 3;
  int etcd_members = 1;
  int threads = 1;
  uint64_t memory_bytes = uint64_t{1} << 30;
  int port = 7000;
  bool no_disk = false;
  bool secure = false;
};

// The processes of a cluster on this machine: their names, ports and command lines.
struct LocalPlan {
  struct Process {
    std::string name;
    int first_port = 0;
    int port_count = 0;
    std::vector<std::string> command;
    // It starts only once the first coordinator is active, so that the dashboard is found there.
    bool standby = false;
  };

  static absl::StatusOr<LocalPlan> For(const LocalOptions& options);

  // In the order in which to start them.
  std::vector<Process> processes;
  std::vector<Endpoint> coordinators;
  std::vector<Endpoint> gateways;
  // The coordinators, for --at.
  std::string coordinator_list;
};

inline constexpr int kLocalCoordinatorsMax = 5;
inline constexpr const char* kLocalHost = "127.0.0.1";

}  // namespace gimbal
