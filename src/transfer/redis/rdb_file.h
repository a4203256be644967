#pragma once

#include <absl/status/status.h>

#include <string_view>

#include "transfer/sink.h"

namespace gimbal::transfer {

// Whether the bytes begin as an RDB file does.
bool IsRdb(std::string_view bytes);

// Takes one RDB file of Redis or Valkey off the front of `in`, and gives its database 0 to the
// sink, whose tally gets whatever Gimbal cannot hold. The checksum is at the end, so a damaged file
// may have given keys by the time it fails.
absl::Status ReadRdb(std::string_view& in, Sink& sink);

}  // namespace gimbal::transfer
