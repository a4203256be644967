#pragma once

// Values that name the write that made them, and show damage.

#include <optional>
#include <string>

#include "check/operation.h"
#include "client/resp_reader.h"

namespace gimbal::check {

// "id:size:" and `size` letters that depend on the id.
std::string EncodeValue(ValueId id, uint32_t size);

// Also takes nil, and a counter's bare number. Nothing if it is damaged.
std::optional<ValueId> DecodeValue(const RespValue& reply);

}  // namespace gimbal::check
