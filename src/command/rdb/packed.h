#pragma once

// The ways in which Redis has packed a small collection into one string.

#include <absl/functional/function_ref.h>

#include "command/rdb/input.h"

namespace gimbal::rdb {

enum class Packing : uint8_t { kZipmap, kZiplist, kIntset, kListpack };

// Takes such a string off `in`, and gives its entries, numbers as their digits.
using EntryVisitor = absl::FunctionRef<void(std::string_view)>;
void Unpack(Packing packing, Input& in, EntryVisitor visit);

}  // namespace gimbal::rdb
