#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "gimbal/reply.h"

namespace gimbal {

using RespValue = client::Reply;

struct RespRead {
  enum class Status : uint8_t { kComplete, kIncomplete, kMalformed };

  Status status;
  size_t size = 0;  // The bytes that a complete reply took.
};

// Reads the reply at the start of `input`. If it is incomplete, call again from the same start with
// more bytes. Reusing `value` saves its allocations.
RespRead ReadResp(std::string_view input, RespValue& value);

// The same, for one who needs only the size. It allocates nothing.
RespRead MeasureResp(std::string_view input);

}  // namespace gimbal
