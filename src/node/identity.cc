#include "node/identity.h"

#include <fmt/format.h>

#include <random>

namespace gimbal {

absl::Status Identity::Check(int ports_used) const {
  if (port + ports_used - 1 > UINT16_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("--port {} is too high: {} ports are needed", port, ports_used));
  }
  if (announced.port + ports_used - 1 > UINT16_MAX) {
    return absl::InvalidArgumentError(fmt::format(
        "--announce-port {} is too high: {} ports are needed", announced.port, ports_used));
  }
  if (host == "0.0.0.0" || host == "::") {
    return absl::InvalidArgumentError(
        "--host is what others connect to; to listen on every interface, use --bind");
  }
  const auto address = Address::ToListenOn(Bound(port));
  if (!address.ok()) return address.status();
  const std::string missing = credentials.MissingFlags();
  if (address->IsLoopback() || insecure || missing.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("refusing to listen on {} without credentials: anyone who can reach it could "
                  "read and change everything. Give {} or, on a network that you trust, --insecure",
                  Bound(port).host, missing));
}

uint64_t DrawIncarnation() {
  std::random_device entropy("/dev/urandom");
  return std::uniform_int_distribution<uint64_t>(1)(entropy);
}

}  // namespace gimbal
