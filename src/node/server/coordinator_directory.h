#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "io/net/resolver.h"

namespace gimbal {

// Numbers the addresses that --coordinators stands for. A name may have several, and they may
// change. An address keeps its number for as long as it is listed, since that names a connection.
class CoordinatorDirectory {
 public:
  // How many numbers there are, whether or not each has an address.
  static uint16_t SizeFor(std::span<const Endpoint> endpoints);

  CoordinatorDirectory(std::vector<Endpoint> endpoints, Resolver& resolver);

  std::optional<Address> Find(size_t number, Instant now);

 private:
  void Refresh();

  const std::vector<Endpoint> endpoints_;
  Resolver& resolver_;
  std::vector<std::optional<Address>> addresses_;
  // Numbers are given in turn, so that a new address does not get one that is still connected.
  size_t next_number_ = 0;
  Instant next_refresh_;
};

}  // namespace gimbal
