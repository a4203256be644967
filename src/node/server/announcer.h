#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "base/time.h"
#include "io/net/address.h"
#include "node/credentials.h"
#include "wire/message.h"

namespace gimbal {

// A notice to the coordinators about a server whose shards do not run.
struct Announcement {
  // Its number must be no shard's.
  NodeId sender;
  Message notice;
  Duration interval{};

  // Repeats it for as long as `goes_on`, or until every coordinator has sent it back.
  void Make(const std::vector<Endpoint>& coordinators, const Credentials& credentials,
            absl::FunctionRef<bool()> goes_on) const;
};

}  // namespace gimbal
