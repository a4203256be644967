#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "command/collection/element.h"
#include "command/rdb/format.h"
#include "command/rdb/input.h"

namespace gimbal::rdb {

// What one key holds. The strings are views of the input and of its scratch.
struct Value {
  // Why Gimbal cannot hold it, to finish "the key is ...". The rest then means nothing.
  std::string_view obstacle;
  // Nothing for a string.
  std::optional<collection::Kind> kind;
  std::string_view string;
  // Their names differ, and each fits in a page. Fields may have expired.
  std::vector<collection::Element> elements;
};

// Takes a value in any encoding off `in`, which fails if that is malformed or unknown.
void ReadValue(Type type, Dialect dialect, Input& in, Value& value);

// Reads what DUMP gives. Returns RESTORE's error if it is malformed.
std::string_view ReadPayload(std::string_view payload, Scratch& scratch, Value& value);

}  // namespace gimbal::rdb
