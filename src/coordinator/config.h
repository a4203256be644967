#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/time.h"

namespace gimbal {

struct CoordinatorConfig {
  std::string name;
  // The address of the admin interface, as HOST:PORT. Standbys pass it on to operators.
  std::string address;
  // The seed must differ from one start to the next.
  uint64_t seed = 0;
  // Every key in the MetaStore starts with this.
  std::string key_prefix = "gimbal/";
  // How many tablets each shard owns after init; fewer in a large cluster.
  size_t tablets_per_shard = 4;
  // How much longer than usual a server or a link may be silent, even on a network that seems
  // steady.
  Duration extra_timeout{};
};

// Who is in charge, as far as this coordinator knows.
struct Leader {
  // The name and the address are empty if no active coordinator is known.
  std::string name;
  std::string address;
  bool is_self = false;
};

}  // namespace gimbal
